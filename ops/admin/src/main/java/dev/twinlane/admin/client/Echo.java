package dev.twinlane.admin.client;

import static dev.twinlane.server.EchoService.CODEC;
import static dev.twinlane.server.EchoService.SERVICE;

import dev.twinlane.host.Identity;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.EchoService.Ping;
import java.io.IOException;
import java.time.Duration;

/** Times round trips to endpoints, over links like any other and through each agent's thread. */
public final class Echo implements AutoCloseable {
  private final Calls calls;

  /** Dials as {@code name}, a node or the operator. */
  public Echo(ClusterConfig config, String name, Identity identity) {
    calls = new Calls(() -> config, name, identity);
  }

  /** Returns the time of one round trip. The first to an endpoint includes the handshake. */
  public long roundTripNs(String endpoint, Duration timeout) throws IOException {
    long startNs = System.nanoTime();
    calls.start(endpoint, SERVICE, CODEC.toBytes(new Ping()), timeout).await(CODEC);
    return System.nanoTime() - startNs;
  }

  @Override
  public void close() {
    calls.close();
  }
}
