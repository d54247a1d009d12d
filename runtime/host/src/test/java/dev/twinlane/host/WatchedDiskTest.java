package dev.twinlane.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.io.SmallFiles;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WatchedDiskTest {
  private static final Duration AMPLE = Duration.ofMinutes(1);

  @TempDir Path root;

  /** Opening a named pipe for reading hangs in the kernel until somebody opens it for writing. */
  @Test
  void callsFailWhileOneHangsAndWorkOnceItHasReturned() throws Exception {
    Disk disk = archive(Duration.ofSeconds(2));
    SmallFiles.write(disk, "kept", new byte[] {1});
    Path pipe = root.resolve("archive/pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();

    assertThatThrownBy(() -> disk.readOnly().open("pipe")).hasMessage("it does not answer");
    assertThatThrownBy(() -> disk.delete("kept")).hasMessage("it does not answer");

    Files.newOutputStream(pipe).close();
    while (!answers(disk)) {
      Thread.sleep(10);
    }
    assertThat(SmallFiles.read(disk, "kept")).contains(new byte[] {1});
  }

  @Test
  void callsThatAlwaysOutlastThePatienceComeToSucceed() throws Exception {
    Watchdog watchdog = new Watchdog("it", Duration.ofMillis(100));
    Watchdog.Task slowSync = () -> LockSupport.parkNanos(Duration.ofMillis(500).toNanos());

    for (int inARow = 0; inARow < 3; Thread.sleep(10)) {
      try {
        watchdog.run(slowSync);
        inARow++;
      } catch (IOException givenUp) {
        inARow = 0;
      }
    }
    Semaphore never = new Semaphore(0);
    assertThatThrownBy(() -> watchdog.run(never::acquireUninterruptibly))
        .hasMessage("it does not answer");
    never.release();
  }

  /** Forty doublings would have the last call wait for centuries. */
  @Test
  void aStrictWatchdogGivesUpHoweverManyCallsHaveReturnedLate() throws Exception {
    Watchdog watchdog = Watchdog.strict("it", Duration.ofMillis(50));
    Semaphore started = new Semaphore(0);

    for (; started.availablePermits() < 40; Thread.sleep(10)) {
      Semaphore late = new Semaphore(0);
      Watchdog.Task slowSync =
          () -> {
            started.release();
            late.acquireUninterruptibly();
          };
      assertThatThrownBy(() -> watchdog.run(slowSync)).hasMessage("it does not answer");
      late.release();
    }
  }

  @Test
  void aReadThatWasGivenUpLeavesTheCallersBufferAlone() throws Exception {
    Semaphore go = new Semaphore(0);
    Semaphore ended = new Semaphore(0);
    DiskFile slow =
        (DiskFile)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {DiskFile.class},
                (proxy, method, arguments) -> {
                  go.acquire();
                  ((ByteBuffer) arguments[1]).put((byte) 7);
                  ended.release();
                  return 1;
                });
    DiskFile file = new WatchedFile(slow, new Watchdog("it", Duration.ofMillis(100)));
    ByteBuffer into = ByteBuffer.allocate(1);

    assertThatThrownBy(() -> file.read(0, into)).hasMessage("it does not answer");
    go.release();
    ended.acquire();
    assertThat(into.array()).containsExactly(0);
  }

  @Test
  void largeFilesComeBackWholeAndMoveByALink() throws IOException {
    Disk archive = archive(AMPLE);
    byte[] content = new byte[700_001];
    new Random(1).nextBytes(content);
    SmallFiles.write(archive, "written", content);
    Disk data = new DirectoryDisk(root.resolve("data"));
    SmallFiles.write(data, "moved", content);
    Path twin = Files.createLink(root.resolve("twin"), root.resolve("data/moved"));
    data.moveTo("moved", archive);

    assertThat(SmallFiles.read(archive, "written")).contains(content);
    assertThat(SmallFiles.read(archive.readOnly(), "moved")).contains(content);
    assertThat(Files.isSameFile(twin, root.resolve("archive/moved"))).isTrue();
    try (DiskFile file = archive.openDirect("written")) {
      assertThat(file.read(0, Disk.alignedBuffer(1 << 20))).isEqualTo(content.length + 4);
    }
    assertThatThrownBy(() -> archive.readOnly().open("none"))
        .isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void pagesInARowTakeFewCallsAndShowLaterWrites() throws IOException {
    byte[] content = new byte[200 * Disk.BLOCK_BYTES + 7];
    new Random(1).nextBytes(content);
    DiskFile real = new DirectoryDisk(root).open("volume");
    real.write(0, ByteBuffer.wrap(content));
    AtomicInteger calls = new AtomicInteger();
    DiskFile counted =
        (DiskFile)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {DiskFile.class},
                (proxy, method, arguments) -> {
                  calls.incrementAndGet();
                  return method.invoke(real, arguments);
                });
    try (DiskFile file = new WatchedFile(counted, new Watchdog("it", AMPLE))) {
      ByteBuffer all = ByteBuffer.allocate(content.length);
      ByteBuffer page = ByteBuffer.allocate(Disk.BLOCK_BYTES);
      while (file.read(all.position(), page.clear()) > 0) {
        all.put(page.flip());
      }
      assertThat(all.flip()).isEqualTo(ByteBuffer.wrap(content));
      assertThat(calls.get()).isLessThan(10);

      long at = content.length - 7L;
      file.write(at, ByteBuffer.wrap(new byte[] {(byte) ~content[(int) at]}));
      file.read(at, page.clear().limit(1));
      assertThat(page.get(0)).isNotEqualTo(content[(int) at]);
    }
  }

  @Test
  void aDirectoryThatVanishesIsMadeAgain() throws IOException {
    Disk disk = archive(AMPLE);
    assertThat(disk.list()).isEmpty();
    Files.delete(root.resolve("archive"));

    assertThat(answers(disk)).isFalse();
    assertThat(disk.list()).isEmpty();
  }

  private Disk archive(Duration patience) {
    Path directory = root.resolve("archive");
    return new WatchedDisk(
        directory, new Watchdog("it", patience), () -> DirectoryDisk.archive(directory));
  }

  private static boolean answers(Disk disk) {
    try {
      disk.list();
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
