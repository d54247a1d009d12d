package dev.twinlane.lab.rig;

import dev.twinlane.io.BadInputException;
import dev.twinlane.lab.shaper.Shaper;
import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * Free ports that stay free while their node is down. They lie below the range from which the
 * system numbers outgoing connections, in blocks that a lab claims by listening on the first port.
 */
public final class Ports implements AutoCloseable {
  private static final int FIRST_PORT = 10_240;
  private static final int BLOCK_PORTS = 128;
  private static final int BLOCKS = (32_768 - FIRST_PORT) / BLOCK_PORTS;

  private final List<ServerSocket> claims = new ArrayList<>();
  private int block = -1;
  private int next = FIRST_PORT;

  /** Claims the machine's cores until the socket is closed, or returns null if another lab has. */
  static @Nullable ServerSocket claimCores() throws IOException {
    return bind(FIRST_PORT - 1);
  }

  public int take() throws IOException {
    while (true) {
      if (next % BLOCK_PORTS == 0) {
        claimBlock();
      }
      int port = next++;
      try (ServerSocket probe = bind(port)) {
        if (probe != null) {
          return port;
        }
      }
    }
  }

  /** Returns the first of so many consecutive ports, which must fit in a block. */
  public int takeRun(int count) throws IOException {
    int first = take();
    for (int last = first; last < first + count - 1; ) {
      int port = take();
      first = port == last + 1 ? first : port;
      last = port;
    }
    return first;
  }

  @Override
  public void close() {
    CloseHelper.quietCloseAll(claims);
  }

  private void claimBlock() throws IOException {
    while (++block < BLOCKS) {
      int first = FIRST_PORT + block * BLOCK_PORTS;
      ServerSocket claim = bind(first);
      if (claim != null) {
        claims.add(claim);
        next = first + 1;
        return;
      }
    }
    throw new BadInputException("too few ports from " + FIRST_PORT + " to 32767 are free");
  }

  private static @Nullable ServerSocket bind(int port) throws IOException {
    ServerSocket socket = new ServerSocket();
    try {
      socket.setReuseAddress(true);
      socket.bind(Shaper.loopback(port));
      return socket;
    } catch (BindException taken) {
      socket.close();
      return null;
    }
  }
}
