package dev.twinlane.host;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A host on loopback that a test drives from outside. It records all that happens to it. */
final class Peer implements AutoCloseable, LinkHandler {
  static final long PATIENCE_SECONDS = 30;

  final Address address;
  final Host host;
  final BlockingQueue<Link> opened = new LinkedBlockingQueue<>();
  final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
  final BlockingQueue<String> closed = new LinkedBlockingQueue<>();
  final BlockingQueue<String> alarms = new LinkedBlockingQueue<>();
  final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  volatile Agent agent = nowNs -> Long.MAX_VALUE;
  private volatile Address target;

  Peer(Identity identity, String endpoint) throws Exception {
    this(identity, endpoint, false);
  }

  Peer(Identity identity, String endpoint, boolean spin) throws Exception {
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = Address.loopback(free.getLocalPort());
    }
    host =
        Host.start(
            new HostConfig(
                endpoint, identity, address, any -> target, spin, alarms::add, failures::add),
            started -> nowNs -> agent.poll(nowNs));
    run(() -> host.network().listen("record", node -> true, this));
  }

  static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
    return Objects.requireNonNull(queue.poll(PATIENCE_SECONDS, TimeUnit.SECONDS), "nothing came");
  }

  <T> T call(Supplier<T> task) throws Exception {
    return CompletableFuture.supplyAsync(task, host::execute)
        .get(PATIENCE_SECONDS, TimeUnit.SECONDS);
  }

  void run(Runnable task) throws Exception {
    CompletableFuture.runAsync(task, host::execute).get(PATIENCE_SECONDS, TimeUnit.SECONDS);
  }

  Link dial(Address where, String endpoint, String service, LinkHandler handler) throws Exception {
    target = where;
    return call(() -> host.network().connect(endpoint, service, handler));
  }

  /** Returns an open link to a service of {@code witness}. */
  Link open(Peer witness, String service) throws Exception {
    dial(witness.address, "witness", service, this);
    return next(opened);
  }

  void send(Link link, byte... frame) throws Exception {
    run(() -> link.send(new UnsafeBuffer(frame), 0, frame.length));
  }

  @Override
  public void onOpen(Link link) {
    opened.add(link);
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    byte[] frame = new byte[length];
    buffer.getBytes(offset, frame);
    frames.add(frame);
  }

  @Override
  public void onClose(Link link) {
    closed.add(((TlsLink) link).closeReason());
  }

  @Override
  public void close() {
    host.close();
  }
}
