package dev.twinlane.server;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Network;

/** Sends back each ping, so that an operator can time a link. */
public final class EchoService {
  public static final String SERVICE = "echo";
  public static final Codec<Ping> CODEC = Codec.of(Ping.class);

  /** What is sent, and sent back. */
  public record Ping() {}

  private EchoService() {}

  /** Answers anyone who has a certificate of the cluster. */
  static void listen(Network network) {
    network.listen(
        SERVICE,
        peer -> true,
        (link, buffer, offset, length) -> CODEC.send(link, CODEC.decode(buffer, offset, length)));
  }
}
