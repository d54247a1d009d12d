package dev.twinlane.host;

import static dev.twinlane.host.Peer.next;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Link;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** North reaches the witness through a relay, which sees each connection open and close. */
class KeyRenewalTest extends TwoPeers {
  private static final int BURST = 200;

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final AtomicInteger opened = new AtomicInteger();
  private final AtomicInteger closedHalves = new AtomicInteger();
  private volatile boolean refusing;
  private volatile boolean losingVerdict;
  private ServerSocket relay;
  private Link dialed;
  private Link accepted;
  private int sent;

  @BeforeEach
  void openLink() throws Exception {
    relay = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
    var unused = threads.submit(this::accept);
    north.run(() -> ((TlsNetwork) north.host.network()).bytesPerKey = 100_000);
    north.dial(Address.loopback(relay.getLocalPort()), "witness", "record", north);
    dialed = next(north.opened);
    accepted = next(witness.opened);
  }

  @AfterEach
  void closeRelay() throws IOException {
    relay.close();
    threads.shutdownNow();
  }

  @Test
  void busyLinkChangesConnectionsAndItsAgentsNoticeNothing() throws Exception {
    exchangeUntil(8);

    assertThat(closedHalves.get()).as("old connections close").isGreaterThanOrEqualTo(2 * 5);
    for (Peer peer : List.of(north, witness)) {
      assertThat(peer.opened).isEmpty();
      assertThat(peer.closed).isEmpty();
      assertThat(peer.alarms).isEmpty();
      assertThat(peer.failures).isEmpty();
    }
  }

  @Test
  void linkIsRenewedOntoSocketThreadsAndAmongThem() throws Exception {
    witness.run(() -> witness.host.startSocketThreads(3));

    busyLinkChangesConnectionsAndItsAgentsNoticeNothing();

    assertThat(Thread.getAllStackTraces().keySet())
        .anyMatch(thread -> thread.getName().equals("witness sockets-3"));
  }

  @Test
  void linkGoesOnWhileRenewalsFailAndIsRenewedLater() throws Exception {
    refusing = true;
    exchangeUntil(3);
    assertThat(closedHalves).hasValue(0);

    refusing = false;
    exchangeUntil(opened.get() + 4);
    assertThat(closedHalves.get()).isPositive();
    assertThat(north.closed).isEmpty();
  }

  @Test
  void linkClosesAtOnceIfItsRenewalBreaksAfterTheListenerHasGoneOver() throws Exception {
    losingVerdict = true;
    north.run(() -> IntStream.range(0, 20).forEach(any -> sendBurst(dialed)));

    assertThat(next(north.closed)).doesNotContain("silent");
  }

  /** Passes the handshake and the dialer's greeting, and breaks once that is answered. */
  private Void loseVerdict(Socket near, Socket far) throws Exception {
    try (near;
        far) {
      var unused = threads.submit(() -> copy(near, far));
      byte[] flight = new byte[1 << 16];
      near.getOutputStream().write(flight, 0, far.getInputStream().read(flight));
      // However slow the machine, the listener says no more until the dialer has done its part.
      assertThat(far.getInputStream().read(flight)).isPositive();
      Thread.sleep(1000);
    }
    return null;
  }

  private void exchangeUntil(int connections) throws Exception {
    long endNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(Peer.PATIENCE_SECONDS);
    while (opened.get() < connections) {
      assertThat(endNs - System.nanoTime()).as("time left").isPositive();
      north.run(() -> sendBurst(dialed));
      witness.run(() -> sendBurst(accepted));
      for (int i = 0; i < BURST; i++, sent++) {
        assertThat(ByteBuffer.wrap(next(north.frames)).getInt()).isEqualTo(sent);
        assertThat(ByteBuffer.wrap(next(witness.frames)).getInt()).isEqualTo(sent);
      }
    }
  }

  private void sendBurst(Link link) {
    for (int i = 0; i < BURST; i++) {
      byte[] frame = ByteBuffer.allocate(4 + i * 50).putInt(sent + i).array();
      link.send(new UnsafeBuffer(frame), 0, frame.length);
    }
  }

  private Void accept() throws IOException {
    while (true) {
      Socket near = relay.accept();
      opened.incrementAndGet();
      if (refusing) {
        near.close();
      } else {
        Socket far = new Socket(InetAddress.getLoopbackAddress(), witness.address.port());
        if (losingVerdict) {
          losingVerdict = false;
          var unused = threads.submit(() -> loseVerdict(near, far));
          continue;
        }
        var unusedThere = threads.submit(() -> copy(near, far));
        var unusedBack = threads.submit(() -> copy(far, near));
      }
    }
  }

  private Void copy(Socket from, Socket to) throws IOException {
    from.getInputStream().transferTo(to.getOutputStream());
    to.shutdownOutput();
    closedHalves.incrementAndGet();
    return null;
  }
}
