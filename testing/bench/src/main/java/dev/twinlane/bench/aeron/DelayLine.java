package dev.twinlane.bench.aeron;

import dev.twinlane.lab.shaper.Shaper;
import io.aeron.driver.Configuration;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.agrona.CloseHelper;
import org.agrona.concurrent.Agent;
import org.jspecify.annotations.Nullable;

/**
 * Carries datagrams from one member to another, and the answers back, late and in order. Each
 * sender gets a socket of its own toward the receiver, so that an answer finds its way.
 */
final class DelayLine implements Agent {
  private static final int SOCKET_BYTES = 4 << 20;
  private static final int SPARE_PACKETS = 1024;

  /** Sends through a socket to an address. */
  private record Exit(DatagramChannel socket, SocketAddress to) {}

  /** Decides where a datagram that came to some socket goes next. */
  private interface Route {
    Exit from(SocketAddress sender) throws IOException;
  }

  private static final class Packet {
    final ByteBuffer bytes = ByteBuffer.allocateDirect(Configuration.mtuLength());
    @Nullable Exit exit;
    long dueNs;
    long unseenNs;
  }

  private final long delayNs;
  private final long jitterNs;
  private final LongConsumer lateness;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Selector selector = Selector.open();
  private final Consumer<SelectionKey> receiver = this::receive;
  private final ArrayDeque<Packet> spare = new ArrayDeque<>();
  private final ArrayDeque<Packet> underway = new ArrayDeque<>();
  private long lastLookNs = System.nanoTime();

  /** {@code lateness} hears the most by which each datagram can have been later than it should. */
  DelayLine(long delayNs, long jitterNs, LongConsumer lateness) throws IOException {
    this.delayNs = delayNs;
    this.jitterNs = jitterNs;
    this.lateness = lateness;
    for (int i = 0; i < SPARE_PACKETS; i++) {
      spare.push(new Packet());
    }
  }

  void connect(InetSocketAddress entrance, InetSocketAddress receiver) throws IOException {
    DatagramChannel front = bind(entrance);
    Map<SocketAddress, Exit> exits = new HashMap<>();
    listen(
        front,
        sender -> {
          Exit exit = exits.get(sender);
          if (exit == null) {
            exit = new Exit(bind(Shaper.loopback(0)), receiver);
            exits.put(sender, exit);
            Exit back = new Exit(front, sender);
            listen(exit.socket(), answerer -> back);
          }
          return exit;
        });
  }

  @Override
  public int doWork() throws IOException {
    long lookNs = System.nanoTime();
    int work = selector.selectNow(receiver);
    lastLookNs = lookNs;
    while (sendIfDue()) {
      work++;
    }
    return work;
  }

  @Override
  public void onClose() {
    selector.keys().forEach(key -> CloseHelper.close(key.channel()));
    CloseHelper.close(selector);
  }

  @Override
  public String roleName() {
    return "relay";
  }

  private void receive(SelectionKey key) {
    try {
      while (receiveOne((DatagramChannel) key.channel(), (Route) key.attachment())) {
        sendIfDue();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean receiveOne(DatagramChannel socket, Route route) throws IOException {
    Packet packet = spare.isEmpty() ? new Packet() : spare.pop();
    SocketAddress sender = socket.receive(packet.bytes.clear());
    if (sender == null) {
      spare.push(packet);
      return false;
    }
    long nowNs = System.nanoTime();
    packet.dueNs = nowNs + delayNs + random.nextLong(jitterNs + 1);
    packet.unseenNs = nowNs - lastLookNs;
    packet.exit = route.from(sender);
    underway.add(packet);
    return true;
  }

  private boolean sendIfDue() throws IOException {
    Packet packet = underway.peek();
    if (packet == null || packet.exit == null || System.nanoTime() < packet.dueNs) {
      return false;
    }
    packet.exit.socket().send(packet.bytes.flip(), packet.exit.to());
    lateness.accept(packet.unseenNs + System.nanoTime() - packet.dueNs);
    spare.push(underway.remove());
    return true;
  }

  private void listen(DatagramChannel socket, Route route) throws IOException {
    socket.configureBlocking(false).register(selector, SelectionKey.OP_READ, route);
  }

  private static DatagramChannel bind(InetSocketAddress address) throws IOException {
    return DatagramChannel.open()
        .setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BYTES)
        .setOption(StandardSocketOptions.SO_SNDBUF, SOCKET_BYTES)
        .bind(address);
  }
}
