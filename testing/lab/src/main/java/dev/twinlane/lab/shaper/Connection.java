package dev.twinlane.lab.shaper;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * One relayed connection. The far end is dialed only once a TCP handshake could have crossed the
 * link, so on a silent link a new connection hangs.
 */
final class Connection {
  /** A capped link must not hide a long queue in the relay's own socket. */
  private static final int CAPPED_RECEIVE_BYTES = 256 << 10;

  private final RelayThread relay;
  private final RelayThread.Door door;
  private final SocketChannel client;
  private final SocketChannel server;
  private final SelectionKey clientKey;
  private final Pipe forward;
  private final Pipe backward;
  private final long dialAtNs;
  private @Nullable SelectionKey serverKey;
  private boolean established;

  Connection(RelayThread relay, RelayThread.Door door, SocketChannel client) throws IOException {
    this.relay = relay;
    this.door = door;
    this.client = configure(client, door);
    this.server = configure(SocketChannel.open(), door);
    this.clientKey = client.register(relay.selector(), SelectionKey.OP_READ, this);
    this.dialAtNs = System.nanoTime() + 3 * door.forward().delayNs;
    Tap.Line tapped =
        door.tap() == null
            ? null
            : new Tap.Line(door.tap(), door.route().hop().from(), client.socket().getPort());
    this.forward = new Pipe(relay, door.forward(), client, server, dialAtNs, tapped);
    this.backward = new Pipe(relay, door.backward(), server, client, 0, null);
  }

  private static SocketChannel configure(SocketChannel channel, RelayThread.Door door)
      throws IOException {
    channel.configureBlocking(false);
    if (door.forward().bottleneck != null) {
      channel.setOption(StandardSocketOptions.SO_RCVBUF, CAPPED_RECEIVE_BYTES);
    }
    return channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
  }

  void onReady(SelectionKey key) {
    boolean atClient = key.equals(clientKey);
    if (key.isConnectable()) {
      dial();
      return;
    }
    if (key.isWritable()) {
      (atClient ? backward : forward).onWritable();
    }
    if (key.isReadable()) {
      (atClient ? forward : backward).onReadable();
    }
  }

  /** Does what is due, and returns when there is more to do. */
  long poll(long nowNs) {
    long nextNs = Long.MAX_VALUE;
    if (established) {
      nextNs = Math.min(forward.deliver(nowNs), backward.deliver(nowNs));
    } else if (nowNs < dialAtNs) {
      nextNs = dialAtNs;
    } else if (serverKey == null && !door.forward().trouble.silent()) {
      dial();
      nextNs = nowNs;
    }
    watch(clientKey, forward, backward, nowNs);
    if (established && serverKey != null && serverKey.isValid()) {
      watch(serverKey, backward, forward, nowNs);
    }
    return nextNs;
  }

  boolean isOver() {
    return established ? forward.finished() && backward.finished() : forward.sourceEnded();
  }

  void close() {
    forward.breakSink();
    backward.breakSink();
    CloseHelper.quietCloseAll(client, server);
  }

  private void dial() {
    try {
      if (serverKey == null) {
        serverKey = server.register(relay.selector(), SelectionKey.OP_CONNECT, this);
        if (door.source() != null) {
          server.bind(door.source());
        }
        InetSocketAddress target = Shaper.loopback(door.route().targetPort());
        established = server.connect(target);
      } else {
        established = server.finishConnect();
      }
    } catch (IOException refused) {
      established = true;
      forward.breakSink();
      backward.endSource();
    }
  }

  private static void watch(SelectionKey key, Pipe reading, Pipe writing, long nowNs) {
    int wanted =
        (reading.wantsToRead(nowNs) ? SelectionKey.OP_READ : 0)
            | (writing.wantsToWrite() ? SelectionKey.OP_WRITE : 0);
    if (key.interestOps() != wanted) {
      key.interestOps(wanted);
    }
  }
}
