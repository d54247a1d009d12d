package dev.twinlane.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Disk;
import dev.twinlane.io.SmallFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.lifecycle.AfterProperty;
import net.jqwik.api.lifecycle.BeforeProperty;

/** {@link SmallFiles} on a real directory. */
class SmallFilesTest {
  private Path directory;
  private Disk disk;

  @BeforeProperty
  void makeDirectory() throws IOException {
    directory = Files.createTempDirectory("small-files");
    disk = new DirectoryDisk(directory);
  }

  @AfterProperty
  void removeDirectory() throws IOException {
    for (String name : disk.list()) {
      disk.delete(name);
    }
    Files.delete(directory);
  }

  @Property(seed = "1", tries = 50)
  void theLastContentReadsBackWhateverDraftACrashLeft(@ForAll byte[] content, @ForAll byte[] draft)
      throws IOException {
    Files.write(directory.resolve("vote.draft"), draft);
    SmallFiles.write(disk, "vote", content);
    assertThat(SmallFiles.read(disk, "vote")).contains(content);
    assertThat(disk.list()).containsExactly("vote");
  }

  @Property(seed = "2", tries = 100)
  void aFlippedCutOrZeroedFileReadsAsMissing(@ForAll byte[] content, @ForAll long damageSeed)
      throws IOException {
    SmallFiles.write(disk, "vote", content);
    Random random = new Random(damageSeed);
    byte[] stored = Files.readAllBytes(directory.resolve("vote"));
    byte[] flipped = stored.clone();
    flipped[random.nextInt(stored.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    for (byte[] damaged :
        List.of(
            flipped,
            Arrays.copyOf(stored, random.nextInt(stored.length)),
            new byte[stored.length])) {
      Files.write(directory.resolve("vote"), damaged);
      assertThat(SmallFiles.read(disk, "vote")).isEmpty();
    }
  }

  @Property(seed = "3", tries = 1)
  void readingAMissingFileDoesNotCreateIt() throws IOException {
    assertThat(SmallFiles.read(disk, "vote")).isEmpty();
    assertThat(disk.list()).isEmpty();
  }
}
