package dev.twinlane.lab.shaper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.Names;
import dev.twinlane.lab.rig.Ports;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only lower bounds on time are checked, so a slow machine cannot fail these. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ShaperTest {
  private static final Hop OUT = new Hop("north.log", Names.WITNESS);
  private static final Trouble SILENT = new Trouble(true, false, 0, List.of());
  private static final long DELAY_NS = 3_000_000;
  private static final int QUIET_MS = 150;

  private final List<AutoCloseable> open = new ArrayList<>();
  private ServerSocket target;
  private Shaper shaper;
  private int port;

  @AfterEach
  void closeAll() {
    CloseHelper.quietCloseAll(open);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsOrderUnderJitterAndIsNeverEarly(boolean spin) throws Exception {
    start(spin, 2_000_000, 0);
    Socket client = connect();
    DataInputStream in = new DataInputStream(accept().getInputStream());
    long addedNs = 4_000_000;
    shaper.set(OUT, new Trouble(false, false, addedNs, List.of()));
    CompletableFuture<?> sender =
        inBackground(
            () -> {
              for (long i = 0; i < 300; i++) {
                byte[] message =
                    ByteBuffer.allocate(16).putLong(i).putLong(System.nanoTime()).array();
                client.getOutputStream().write(message);
                Thread.sleep(i % 2);
              }
            });

    for (long i = 0; i < 300; i++) {
      assertThat(in.readLong()).isEqualTo(i);
      long sentNs = in.readLong();
      assertThat(System.nanoTime() - sentNs).isGreaterThanOrEqualTo(DELAY_NS + addedNs);
    }
    sender.join();
    Shaper.Lateness lateness = shaper.takeLateness();
    assertThat(lateness.p50Ns()).isPositive().isLessThanOrEqualTo(lateness.maxNs());
  }

  @Test
  void aOneWayCutHoldsDataAndTheCloseUntilItHeals() throws Exception {
    start(false, 0, 0);
    Socket client = connect();
    Socket server = accept();

    shaper.set(OUT, SILENT);
    client.getOutputStream().write(1);
    client.shutdownOutput();
    server.getOutputStream().write(2);

    assertThat(client.getInputStream().read()).isEqualTo(2);
    assertQuiet(server);
    shaper.set(OUT, Trouble.NONE);
    assertThat(server.getInputStream().readAllBytes()).containsExactly(1);
  }

  @Test
  void aNewConnectionHangsOnASilentLink() throws Exception {
    start(false, 0, 0);
    shaper.set(OUT, SILENT);
    Socket client = connect();
    client.getOutputStream().write(1);

    target.setSoTimeout(QUIET_MS);
    assertThatThrownBy(target::accept).isInstanceOf(SocketTimeoutException.class);
    assertQuiet(client);
    shaper.set(OUT, Trouble.NONE);
    target.setSoTimeout(0);
    assertThat(accept().getInputStream().read()).isEqualTo(1);
  }

  @Test
  void aDeadNodesConnectionClosesOnlyWhenItIsBack() throws Exception {
    start(false, 0, 0);
    Socket client = connect();
    Socket server = accept();

    shaper.set(OUT, SILENT);
    shaper.set(OUT.reversed(), new Trouble(false, true, 0, List.of()));
    server.getOutputStream().write(7);
    server.close();
    client.getOutputStream().write(1);

    assertThat(client.getInputStream().read()).isEqualTo(7);
    assertQuiet(client);
    shaper.set(OUT, Trouble.NONE);
    shaper.set(OUT.reversed(), Trouble.NONE);
    assertThat(client.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void aRefusedConnectionIsClosed() throws Exception {
    start(false, 0, 0);
    target.close();

    assertThat(connect().getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void aCutPushesBackOnTheSenderAndLosesNothing() throws Exception {
    start(false, 0, 0);
    Socket client = connect();
    Socket server = accept();
    byte[] block = new byte[1_000_003];
    new Random(1).nextBytes(block);
    int blocks = 150;
    AtomicLong sent = new AtomicLong();

    shaper.set(OUT, SILENT);
    CompletableFuture<?> sender =
        inBackground(
            () -> {
              for (; sent.get() < blocks; sent.incrementAndGet()) {
                client.getOutputStream().write(block);
              }
            });
    Thread.sleep(500);

    assertThat(sent.get()).isLessThan(blocks);
    shaper.set(OUT, Trouble.NONE);
    for (int i = 0; i < blocks; i++) {
      assertThat(Arrays.mismatch(server.getInputStream().readNBytes(block.length), block))
          .isEqualTo(-1);
    }
    sender.join();
  }

  @Test
  void theWitnesssConnectionsShareItsBandwidth() throws Exception {
    start(false, 0, 8_000_000);
    List<Socket> clients = List.of(connect(), connect());
    List<Socket> servers = List.of(accept(), accept());
    long startNs = System.nanoTime();

    for (Socket client : clients) {
      var unused = inBackground(() -> client.getOutputStream().write(new byte[150_000]));
    }
    for (Socket server : servers) {
      assertThat(server.getInputStream().readNBytes(150_000)).hasSize(150_000);
    }

    assertThat(System.nanoTime() - startNs).isGreaterThanOrEqualTo(300_000_000);
  }

  private void start(boolean spin, long jitterNs, long bitsPerSecond) throws IOException {
    target = keep(new ServerSocket(0, 8, InetAddress.getLoopbackAddress()));
    port = keep(new Ports()).take();
    var route = new ShaperPlan.Route(OUT, port, target.getLocalPort(), DELAY_NS, jitterNs, 0);
    shaper = keep(new Shaper(new ShaperPlan(1, spin, bitsPerSecond, List.of(route), "")));
  }

  private Socket connect() throws IOException {
    Socket socket = keep(new Socket(InetAddress.getLoopbackAddress(), port));
    socket.setTcpNoDelay(true);
    return socket;
  }

  private Socket accept() throws IOException {
    return keep(target.accept());
  }

  private <T extends AutoCloseable> T keep(T resource) {
    open.add(0, resource);
    return resource;
  }

  private static void assertQuiet(Socket socket) throws IOException {
    socket.setSoTimeout(QUIET_MS);
    assertThatThrownBy(() -> socket.getInputStream().read())
        .isInstanceOf(SocketTimeoutException.class);
    socket.setSoTimeout(0);
  }

  private interface Work {
    void run() throws Exception;
  }

  private static CompletableFuture<?> inBackground(Work work) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            work.run();
          } catch (Exception e) {
            throw new IllegalStateException(e);
          }
        },
        task -> new Thread(task).start());
  }
}
