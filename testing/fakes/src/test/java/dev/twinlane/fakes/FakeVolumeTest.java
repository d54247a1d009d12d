package dev.twinlane.fakes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.io.SmallFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class FakeVolumeTest {
  private final FakeVolume volume = new FakeVolume(1);
  private final FakeDisk disk = volume.directory("a");

  @Test
  void powerLossKeepsEverySubsetOfUnsyncedSectors() throws IOException {
    Set<String> outcomes = new TreeSet<>();
    DiskFile file = disk.open("f");
    disk.sync();
    for (int i = 0; i < 100; i++) {
      file.write(0, filled(1));
      file.sync();
      file.write(0, filled(2));
      volume.losePower();
      ByteBuffer read = filled(0);
      file.read(0, read);
      outcomes.add(read.get(0) + "" + read.get(511) + read.get(512));
    }
    assertThat(outcomes).containsExactly("111", "112", "221", "222");
  }

  @Test
  void powerLossMayUndoAnUnsyncedRename() throws IOException {
    Set<List<String>> outcomes = new HashSet<>();
    for (int i = 0; i < 20; i++) {
      volume.wipe();
      SmallFiles.write(disk, "old", new byte[1]);
      disk.rename("old", "new");
      volume.losePower();
      outcomes.add(disk.list());
    }
    assertThat(outcomes).containsExactlyInAnyOrder(List.of("old"), List.of("new"));
  }

  @Test
  void backupUndoesDamage() throws IOException {
    SmallFiles.write(disk, "f", new byte[8]);
    FakeVolume backup = volume.copy();
    disk.flipBit("f", 5, 3);
    assertThat(SmallFiles.read(disk, "f")).isEmpty();
    volume.restore(backup);
    assertThat(SmallFiles.read(disk, "f")).isPresent();
  }

  @Test
  void directAccessMustBeAlignedAndFit() throws IOException {
    DiskFile file = disk.openDirect("f");
    volume.setCapacityBytes(Disk.BLOCK_BYTES);
    file.write(0, Disk.alignedBuffer(Disk.BLOCK_BYTES));
    assertThatThrownBy(() -> file.write(512, Disk.alignedBuffer(Disk.BLOCK_BYTES)))
        .hasMessageContaining("unaligned");
    assertThatThrownBy(() -> file.write(Disk.BLOCK_BYTES, Disk.alignedBuffer(Disk.BLOCK_BYTES)))
        .matches(volume::caused);
  }

  private static ByteBuffer filled(int value) {
    byte[] bytes = new byte[1024];
    Arrays.fill(bytes, (byte) value);
    return ByteBuffer.wrap(bytes);
  }
}
