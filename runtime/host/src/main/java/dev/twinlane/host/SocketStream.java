package dev.twinlane.host;

import dev.twinlane.io.ByteStream;
import dev.twinlane.io.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLException;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** One {@link ByteStream} on a real socket. Only the host's thread touches it. */
@SuppressWarnings("FutureReturnValueIgnored") // outcomes arrive through listeners and the pipeline
final class SocketStream extends ChannelInboundHandlerAdapter implements ByteStream {
  private enum State {
    CONNECTING,
    OPEN,
    CLOSED
  }

  private final Host host;
  private final Channel channel;
  private final long giveUpNs = Host.nowNs() + CONNECT_LIMIT_NS;
  private final UnsafeBuffer view = new UnsafeBuffer(0, 0);
  private State state = State.CONNECTING;

  /** Null once it is to hear no more. */
  private @Nullable Handler handler;

  private @Nullable SslHandler tls;
  private @Nullable ByteBuf queue;

  /** What the channel has been given and the socket has not taken. */
  private long flushingBytes;

  private String closeReason = "";
  private boolean tlsFailed;

  SocketStream(Host host, Channel channel, Handler handler) {
    this.host = host;
    this.channel = channel;
    this.handler = handler;
    channel.pipeline().addLast(this);
  }

  @Override
  public void write(DirectBuffer buffer, int offset, int length) {
    if (state != State.OPEN) {
      return;
    }
    if (backlogBytes() + length > MAX_BACKLOG_BYTES) {
      lose("the other end fell " + (MAX_BACKLOG_BYTES >> 20) + " MiB behind");
      return;
    }
    if (queue == null) {
      queue = channel.alloc().directBuffer();
    }
    int end = queue.ensureWritable(length).writerIndex();
    buffer.getBytes(offset, queue.internalNioBuffer(end, length), length);
    queue.writerIndex(end + length);
  }

  @Override
  public void flush() {
    if (state == State.OPEN && queue != null) {
      ByteBuf bytes = queue;
      int length = bytes.readableBytes();
      queue = null;
      flushingBytes += length;
      channel
          .writeAndFlush(bytes)
          .addListener(
              written -> {
                flushingBytes -= length;
                if (!written.isSuccess()) {
                  lose(written.cause());
                }
              });
    }
  }

  @Override
  public long backlogBytes() {
    return state == State.OPEN ? flushingBytes + (queue == null ? 0 : queue.readableBytes()) : 0;
  }

  @Override
  public void close() {
    handler = null;
    flush();
    lose("closed here");
  }

  void dial(InetSocketAddress address, @Nullable SslHandler encryption) {
    if (address.isUnresolved()) {
      lose("the host name is unknown");
    } else if (state == State.CONNECTING) {
      tls = encryption;
      if (encryption != null) {
        channel.pipeline().addFirst(encryption);
      }
      channel
          .connect(address)
          .addListener(
              attempt -> {
                if (!attempt.isSuccess()) {
                  lose(attempt.cause());
                }
              });
    }
  }

  /** Returns when {@link #settle} next has something to do. */
  long dueNs() {
    return switch (state) {
      case CONNECTING -> giveUpNs;
      case OPEN -> Long.MAX_VALUE;
      case CLOSED -> 0;
    };
  }

  /** Closes the socket of a stream that has ended and tells its handler. Returns whether it did. */
  boolean settle(long nowNs) {
    if (state == State.CONNECTING && nowNs >= giveUpNs) {
      lose("it did not answer for " + CONNECT_LIMIT_NS / 1_000_000_000 + " s");
    }
    if (state != State.CLOSED) {
      return false;
    }
    // Beneath TLS, whose farewell would wait for a peer that may be gone.
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
    Handler listener = handler;
    handler = null;
    if (listener != null && host.isRunning() && tlsFailed) {
      listener.onTlsFailure(this, closeReason);
    } else if (listener != null && host.isRunning()) {
      listener.onClose(this, closeReason);
    }
    return true;
  }

  /** Ends the stream. The handler hears of it later, outside any call of the agent's. */
  void lose(String reason) {
    if (state != State.CLOSED) {
      state = State.CLOSED;
      closeReason = reason;
      if (queue != null) {
        queue.release();
        queue = null;
      }
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (tls == null) {
      open();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake) {
      if (handshake.isSuccess()) {
        open();
      } else {
        lose(handshake.cause());
      }
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {
      if (state == State.OPEN && handler != null && host.isRunning() && input.isReadable()) {
        ByteBuffer memory = input.nioBuffer();
        view.wrap(memory, memory.position(), memory.remaining());
        handler.onBytes(this, view, 0, view.capacity());
      }
    } catch (MalformedException e) {
      lose(String.valueOf(e.getMessage()));
    } catch (RuntimeException | Error e) {
      host.fail(e);
    } finally {
      input.release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    lose("the other end closed the connection");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    lose(cause);
  }

  private void open() {
    if (state == State.CONNECTING && handler != null && host.isRunning()) {
      state = State.OPEN;
      try {
        handler.onOpen(this);
      } catch (RuntimeException | Error e) {
        host.fail(e);
      }
    }
  }

  private void lose(Throwable failure) {
    Throwable wrapped = failure instanceof DecoderException ? failure.getCause() : null;
    Throwable cause = wrapped == null ? failure : wrapped;
    tlsFailed |= state != State.CLOSED && cause instanceof SSLException;
    if (cause instanceof Error) {
      host.fail(cause);
    } else if (cause instanceof NotSslRecordException) {
      lose("it does not speak TLS");
    } else if (cause instanceof SSLException) {
      lose("TLS failed: " + Failures.reason(cause));
    } else {
      lose(Sockets.reason(cause));
    }
  }
}
