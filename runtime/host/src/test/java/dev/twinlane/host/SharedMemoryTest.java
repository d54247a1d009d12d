package dev.twinlane.host;

import static dev.twinlane.host.Peer.next;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.Link;
import dev.twinlane.io.MalformedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A log node and a worker of one site, both of which spin. */
class SharedMemoryTest {
  @TempDir static Path certificates;

  private final Random random = new Random(1);
  private Peer log;
  private Peer worker;
  private Link dialed;
  private Link accepted;

  @BeforeAll
  static void generateCertificates() throws IOException {
    Certificates.generate(certificates, 7, List.of("north.log", "north.worker1", "south.worker1"));
  }

  @BeforeEach
  void openLink() throws Exception {
    log = spinning("north.log");
    worker = spinning("north.worker1");
    worker.dial(log.address, "north.log/0", "record", worker);
    dialed = next(worker.opened);
    accepted = next(log.opened);
  }

  @AfterEach
  void stopPeers() {
    log.close();
    worker.close();
  }

  @Test
  void framesForASpinningThreadPassTheSocketByInBothDirections() throws Exception {
    exchange(log, accepted, worker, 1000);
    exchange(worker, dialed, log, 1000);
    long before = socketBytes();
    for (int i = 0; i < 20; i++) {
      exchange(log, accepted, worker, 30_000);
      exchange(worker, dialed, log, 30_000);
    }
    assertThat(socketBytes() - before).as("keep-alives alone").isLessThan(30_000);
  }

  @Test
  void framesKeepTheirOrderWhateverTheirSizeWhileTheReaderSleepsSpinsAndRenewsItsKeys()
      throws Exception {
    worker.run(() -> ((TlsNetwork) worker.host.network()).bytesPerKey = 100_000);
    Random moods = new Random(2);
    worker.agent =
        nowNs -> {
          worker.host.setUrgent(moods.nextInt(4) > 0);
          return Long.MAX_VALUE;
        };
    for (int round = 0; round < 300; round++) {
      exchange(log, accepted, worker, random.ints(8, 0, 20).map(bits -> 1 << bits).toArray());
      exchange(log, accepted, worker, random.ints(20, 1, 3000).toArray());
    }
    assertThat(worker.closed).isEmpty();
    assertThat(worker.failures).isEmpty();
  }

  @Test
  void readerThatPausesHoldsUpNoWriterAndMissesNothing() throws Exception {
    exchange(log, accepted, worker, 1);
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    worker.host.execute(resumed::join);
    List<byte[]> sent = send(log, accepted, random.ints(400, 1, 10_000).toArray());
    resumed.complete(null);

    assertReceived(worker, sent);
    exchange(log, accepted, worker, 1, 2, 3);
  }

  @Test
  void lastFramesOutliveTheirSenderAndThenTheMemoryIsGone() throws Exception {
    exchange(log, accepted, worker, 1);
    assertThat(mappings()).isEqualTo(2);
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    worker.host.execute(resumed::join);
    List<byte[]> sent = send(log, accepted, 10, 20);
    log.run(accepted::flush);
    log.close();
    resumed.complete(null);

    assertReceived(worker, sent);
    assertThat(next(worker.closed)).isNotEmpty();
    assertThat(mappings()).isZero();
  }

  @Test
  void otherSiteGetsNoMemory() throws Exception {
    try (Peer guest = spinning("south.worker1")) {
      guest.dial(log.address, "north.log/0", "record", guest);
      exchange(guest, next(guest.opened), log, 100);
      assertThat(mappings()).as("those of the first link").isEqualTo(2);
    }
  }

  @Test
  void offerIsPassedOverBehindAProxyOrIfItNamesAnotherFile() {
    SharedMemory own = SharedMemory.create(1000).orElseThrow();
    SharedMemory.Offer offer = own.offer;
    var other =
        new SharedMemory.Offer(offer.process(), offer.descriptor(), offer.token() + 1, 1000);

    assertThat(SharedMemory.accept(offer, 1001)).isEmpty();
    assertThat(SharedMemory.accept(other, 1000)).isEmpty();
    own.release();
    assertThat(SharedMemory.accept(offer, 1000)).isEmpty();
  }

  @Test
  void damagedRingIsRefused() {
    UnsafeBuffer memory = new UnsafeBuffer(ByteBuffer.allocateDirect(FrameRing.BYTES));
    FrameRing.Reader reader = new FrameRing.Reader(memory);
    FrameRing.Writer writer = new FrameRing.Writer(memory);
    reader.setWatching(true);
    assertThat(writer.offer(new UnsafeBuffer(new byte[8]), 0, 8)).isTrue();
    reader.setWatching(false);
    assertThat(writer.publish()).as("the reader must be woken").isTrue();
    memory.putInt(FrameRing.BYTES - FrameRing.CAPACITY_BYTES, 1000);

    assertThatThrownBy(() -> reader.read(frame -> true)).isInstanceOf(MalformedException.class);
  }

  private static Peer spinning(String node) throws Exception {
    return new Peer(new Identity(certificates, 7, node), node + "/0", true);
  }

  private void exchange(Peer from, Link link, Peer to, int... lengths) throws Exception {
    assertReceived(to, send(from, link, lengths));
  }

  private List<byte[]> send(Peer from, Link link, int... lengths) throws Exception {
    List<byte[]> frames = IntStream.of(lengths).mapToObj(byte[]::new).toList();
    frames.forEach(random::nextBytes);
    from.run(() -> frames.forEach(frame -> link.send(new UnsafeBuffer(frame), 0, frame.length)));
    return frames;
  }

  private static void assertReceived(Peer peer, List<byte[]> frames) throws InterruptedException {
    for (byte[] frame : frames) {
      assertThat(ByteBuffer.wrap(next(peer.frames))).isEqualTo(ByteBuffer.wrap(frame));
    }
  }

  private long socketBytes() throws Exception {
    return worker.call(((TlsLink) dialed)::carriedBytes);
  }

  private static long mappings() throws IOException {
    try (Stream<String> lines = Files.lines(Path.of("/proc/self/maps"))) {
      return lines.filter(line -> line.contains("twinlane-link")).count();
    }
  }
}
