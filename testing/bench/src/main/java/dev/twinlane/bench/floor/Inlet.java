package dev.twinlane.bench.floor;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The receiving end of a hop. It holds each frame back until the link's delay has passed. */
final class Inlet implements Closeable {
  private static final int BUFFER_BYTES = 16 << 20;

  private final SocketChannel channel;
  private final Selector selector = Selector.open();
  private final ByteBuffer received = ByteBuffer.allocateDirect(BUFFER_BYTES).limit(0);
  private final long delayNs;
  private final boolean spin;

  /** A delay needs the sender's clock, so it must be 0 between machines. */
  Inlet(SocketChannel channel, long delayNs, boolean spin) throws IOException {
    this.channel = channel;
    this.delayNs = delayNs;
    this.spin = spin;
    channel.configureBlocking(false).register(selector, SelectionKey.OP_READ);
  }

  /** Waits until a frame is due, and takes it. */
  Frame take() throws IOException {
    Frame frame;
    while ((frame = poll()) == null) {
      if (Thread.currentThread().isInterrupted()) {
        throw new InterruptedIOException();
      } else if (spin) {
        Thread.onSpinWait();
      } else if (Frame.isWhole(received)) {
        LockSupport.parkNanos(Frame.sentNs(received) + delayNs - System.nanoTime());
      } else {
        selector.select(key -> {});
      }
    }
    return frame;
  }

  /** Takes a frame if one is due. */
  @Nullable Frame poll() throws IOException {
    if (!Frame.isWhole(received)) {
      int count = channel.read(received.compact());
      received.flip();
      if (count < 0) {
        throw new EOFException("the node before it has stopped");
      }
    }
    boolean due =
        Frame.isWhole(received)
            && (delayNs == 0 || System.nanoTime() - Frame.sentNs(received) >= delayNs);
    return due ? Frame.read(received) : null;
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      selector.close();
    }
  }
}
