package dev.twinlane.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A cluster's certificates, and a fresh {@code north} and {@code witness} for each test. */
abstract class TwoPeers {
  static final int CLUSTER = 7;

  @TempDir static Path certificates;

  Peer north;
  Peer witness;
  private final CountDownLatch testOver = new CountDownLatch(1);

  @BeforeAll
  static void generateCertificates() throws IOException {
    Certificates.generate(certificates, CLUSTER, List.of("north.log", "witness"));
  }

  static Identity identity(String name) {
    return new Identity(certificates, CLUSTER, name);
  }

  @BeforeEach
  void startPeers() throws Exception {
    north = new Peer(identity("north.log"), "north.log/0");
    witness = new Peer(identity("witness"), "witness");
  }

  @AfterEach
  void stopPeers() {
    testOver.countDown();
    north.close();
    witness.close();
  }

  /** Holds a peer's thread, as a pause of its process would, for a time or until the test ends. */
  void freeze(Peer peer, long seconds) {
    peer.host.execute(
        () -> {
          try {
            boolean unused = testOver.await(seconds, TimeUnit.SECONDS);
          } catch (InterruptedException e) {
            throw new IllegalStateException(e);
          }
        });
  }

  void assertWitnessStillServes() throws Exception {
    north.send(north.open(witness, "record"), (byte) 42);
    assertThat(Peer.next(witness.frames)).containsExactly(42);
    assertThat(witness.failures).isEmpty();
  }
}
