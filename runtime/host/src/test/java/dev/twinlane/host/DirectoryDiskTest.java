package dev.twinlane.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.io.SmallFiles;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryDiskTest {
  @TempDir Path directory;

  @Test
  void aDirectReadStopsAtTheEndOfTheFile() throws IOException {
    Disk disk = new DirectoryDisk(directory.resolve("a/b"));
    try (DiskFile file = disk.openDirect("f")) {
      file.write(0, Disk.alignedBuffer(2 * Disk.BLOCK_BYTES).putLong(Disk.BLOCK_BYTES, 77));
      file.sync();
      file.truncate(Disk.BLOCK_BYTES + 100);
      ByteBuffer read = Disk.alignedBuffer(4 * Disk.BLOCK_BYTES);
      assertThat(file.read(0, read)).isEqualTo(Disk.BLOCK_BYTES + 100);
      assertThat(read.getLong(Disk.BLOCK_BYTES)).isEqualTo(77);
      assertThat(file.read(2 * Disk.BLOCK_BYTES, read.clear())).isZero();
    }
  }

  /** Not even root may write to a program that runs, so that stands in for a read-only mount. */
  @Test
  void aFileThatCannotBeWrittenCanStillBeRead() throws IOException {
    Path program = Files.copy(Path.of("/bin/sh"), directory.resolve("sh"));
    Process running = new ProcessBuilder(program.toString()).start();
    try (DiskFile file = DirectoryDisk.archive(directory).openDirect("sh")) {
      assertThat(file.read(0, Disk.alignedBuffer(Disk.BLOCK_BYTES))).isEqualTo(Disk.BLOCK_BYTES);
      assertThatThrownBy(() -> file.truncate(0)).isInstanceOf(IOException.class);
    } finally {
      running.destroy();
    }
  }

  @Test
  void listsSortedAndRenamesOverAFile() throws IOException {
    Disk disk = new DirectoryDisk(directory);
    for (String name : List.of("c", "a", "b")) {
      Files.writeString(directory.resolve(name), name);
    }
    disk.rename("c", "a");
    disk.delete("missing");
    assertThat(disk.list()).containsExactly("a", "b");
    assertThat(directory.resolve("a")).hasContent("c");
  }

  @Test
  void movesByLinkOrByCopy() throws IOException {
    byte[] content = new byte[2_500_000];
    new Random(1).nextBytes(content);
    Disk data = new DirectoryDisk(directory.resolve("data"));
    Disk archive = new DirectoryDisk(directory.resolve("archive"));
    Disk foreign =
        (Disk)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Disk.class},
                (proxy, method, arguments) -> method.invoke(archive, arguments));
    for (Disk target : List.of(archive, foreign)) {
      Files.write(directory.resolve("data/f"), content);
      Files.writeString(directory.resolve("archive/f"), "older");
      data.moveTo("f", target);
      assertThat(data.list()).isEmpty();
      assertThat(archive.list()).containsExactly("f");
      assertThat(directory.resolve("archive/f")).hasBinaryContent(content);
    }
  }

  /** The mount is made in a namespace of the child's own, as systemd does for a unit. */
  @Test
  void movesBetweenTwoMountsOfOneFileSystem() throws Exception {
    Path data = Files.createDirectory(directory.resolve("data"));
    Files.writeString(data.resolve("f"), "x");
    String mount = "mount --bind \"$0\" \"$0\"";
    assumeTrue(inOwnMounts(mount, data.toString()) == 0, "this user may not mount");

    int exit =
        inOwnMounts(
            mount + " && exec \"$@\"",
            data.toString(),
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            Mover.class.getName(),
            directory.toString());

    assertThat(exit).isZero();
    assertThat(data).isEmptyDirectory();
    assertThat(directory.resolve("archive/f")).hasContent("x");
  }

  private static int inOwnMounts(String script, String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of("env", "unshare", "-rm", "sh", "-c", script));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command).redirectError(Redirect.INHERIT).start().waitFor();
  }

  static final class Mover {
    public static void main(String[] arguments) throws IOException {
      new DirectoryDisk(Path.of(arguments[0], "data"))
          .moveTo("f", DirectoryDisk.archive(Path.of(arguments[0], "archive")));
    }
  }

  @Test
  void aMoveThatACrashCutShortCanBeRepeated() throws IOException {
    Disk data = new DirectoryDisk(directory.resolve("data"));
    Disk archive = new DirectoryDisk(directory.resolve("archive"));
    Files.createLink(
        directory.resolve("archive/f"), Files.writeString(directory.resolve("data/f"), "x"));
    data.moveTo("f", archive);
    assertThat(archive.list()).containsExactly("f");
  }

  @Test
  void aFileThatCannotBeExaminedIsNotTakenForMissing() throws IOException {
    Files.createSymbolicLink(directory.resolve("ballot"), Path.of("ballot"));
    Disk disk = new DirectoryDisk(directory);

    assertThat(disk.list()).containsExactly("ballot");
    assertThatThrownBy(() -> SmallFiles.read(disk, "ballot")).hasMessageContaining("ballot");
  }

  @Test
  void blocksTooLargeForDirectAccessAreNamed() throws IOException {
    DirectoryDisk.checkAlignment(directory, 512);
    assertThatThrownBy(() -> DirectoryDisk.checkAlignment(directory, 128 << 10))
        .hasMessageContaining(directory + " is on a file system with blocks of 131072 bytes");
  }

  @Test
  void aFullDiskIsNamedWithItsFile() throws IOException {
    Path alwaysFull = Path.of("/dev/full");
    assumeTrue(Files.isWritable(alwaysFull));
    Path segment = Files.createSymbolicLink(directory.resolve("segment"), alwaysFull);
    try (DiskFile file = new DirectoryDisk(directory).open("segment")) {
      assertThatThrownBy(() -> file.write(0, ByteBuffer.allocate(1)))
          .hasMessageStartingWith("cannot write " + segment + ": ");
    } finally {
      Files.delete(segment);
    }
  }
}
