package dev.twinlane.server;

import dev.twinlane.host.Identity;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Network;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Times round trips to endpoints, over links like any other and through each agent's thread. */
public final class Echo implements AutoCloseable {
  private static final String SERVICE = "echo";
  private static final Codec<Ping> CODEC = new Codec<>(Ping.class, 1, List.of(Ping.class));

  /** What is sent, and sent back. */
  public record Ping() {}

  private final Calls calls;

  /** Dials as {@code name}, a node or the operator. */
  public Echo(ClusterConfig config, String name, Identity identity) {
    calls = new Calls(() -> config, name, identity);
  }

  /** Answers anyone who has a certificate of the cluster. */
  static void listen(Network network) {
    network.listen(
        SERVICE,
        peer -> true,
        (link, buffer, offset, length) -> CODEC.send(link, CODEC.decode(buffer, offset, length)));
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
