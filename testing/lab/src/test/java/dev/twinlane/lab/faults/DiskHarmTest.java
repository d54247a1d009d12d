package dev.twinlane.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskHarmTest {
  @TempDir Path source;
  @TempDir Path copy;

  @Test
  void flipsBitsOnlyWhereSomethingWasWritten() throws IOException {
    byte[] before = new byte[1 << 20];
    Arrays.fill(before, 100, 200, (byte) 0x5a);
    Files.write(source.resolve("segment"), before);
    Files.write(source.resolve("spare"), new byte[4096]);

    int flips = DiskHarm.corrupt(source, new Random(1));

    byte[] after = Files.readAllBytes(source.resolve("segment"));
    assertThat(IntStream.range(0, after.length).filter(i -> after[i] != before[i]))
        .isNotEmpty()
        .hasSize(flips)
        .allMatch(i -> before[i] != 0 && Integer.bitCount((after[i] ^ before[i]) & 0xff) == 1);
  }

  @Test
  void aSecondPassBringsTheCopyUpToDate() throws IOException {
    Path lane = Files.createDirectory(source.resolve("lane0"));
    Files.writeString(lane.resolve("changed"), "old");
    Files.writeString(lane.resolve("renamed"), "same");
    FileTime started = DiskHarm.now();
    DiskHarm.mirror(source, copy, FileTime.fromMillis(0));
    Files.writeString(lane.resolve("changed"), "new");
    Files.move(lane.resolve("renamed"), lane.resolve("moved"));

    DiskHarm.mirror(source, copy, started);

    assertThat(copy.resolve("lane0/changed")).hasContent("new");
    assertThat(copy.resolve("lane0/moved")).hasContent("same");
    assertThat(copy.resolve("lane0/renamed")).doesNotExist();
  }
}
