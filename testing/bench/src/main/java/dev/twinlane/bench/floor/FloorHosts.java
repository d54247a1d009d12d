package dev.twinlane.bench.floor;

import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Where the nodes of a run are.
 *
 * @param hostByNode empty if all are in this process, with the scenario's delays between them
 * @param here the nodes that this process plays, if there are hosts
 */
public record FloorHosts(Map<String, String> hostByNode, List<String> here, int basePort) {
  /** How long the processes on the other machines may take to be started. */
  static final int PATIENCE_MS = 120_000;

  private static final int PORTS_PER_LANE = 5;
  private static final int MAX_PORT = 65_535;
  private static final long RETRY_MS = 100;

  boolean oneMachine() {
    return hostByNode.isEmpty();
  }

  boolean plays(String node) {
    return oneMachine() || here.contains(node);
  }

  /** Throws {@link BadInputException} unless every one of these nodes has a place. */
  void check(List<String> nodes, int lanes) {
    if (oneMachine() != here.isEmpty()) {
      throw new BadInputException("--host and --as go together");
    }
    for (String node : nodes) {
      if (!oneMachine() && !hostByNode.containsKey(node)) {
        throw new BadInputException("--host: " + node + " has none; name one for each of " + nodes);
      }
    }
    for (String node : here) {
      if (!nodes.contains(node)) {
        throw new BadInputException("--as: " + node + " is not one of " + nodes);
      }
    }
    int highest = MAX_PORT - lanes * PORTS_PER_LANE;
    if (!oneMachine() && (basePort < 1 || basePort > highest)) {
      throw new BadInputException("--port: " + basePort + " is not from 1 to " + highest);
    }
  }

  /** Returns where a stop listens. On one machine the port is 0, so that any free one is taken. */
  InetSocketAddress address(String node, int lane, int stop) throws IOException {
    return oneMachine()
        ? new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)
        : new InetSocketAddress(
            InetAddress.getByName(hostByNode.get(node)), basePort + lane * PORTS_PER_LANE + stop);
  }

  static SocketChannel accept(ServerSocketChannel server) throws IOException {
    server.socket().setSoTimeout(PATIENCE_MS);
    return server.socket().accept().getChannel();
  }

  static SocketChannel connect(InetSocketAddress to) throws IOException, InterruptedException {
    long endNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(PATIENCE_MS);
    while (true) {
      try {
        return SocketChannel.open(to).setOption(StandardSocketOptions.TCP_NODELAY, true);
      } catch (ConnectException e) {
        if (System.nanoTime() > endNs) {
          throw new IOException("nothing listens at " + to, e);
        }
        Thread.sleep(RETRY_MS);
      }
    }
  }
}
