package dev.twinlane.host;

import dev.twinlane.io.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.nio.ByteBuffer;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** The end of a channel's pipeline. It shows its link each frame in place, without a copy. */
final class FrameReader extends ByteToMessageDecoder {
  /** In the place of a length, it ends a connection whose link goes on in another. */
  static final int END = Integer.MIN_VALUE;

  private final UnsafeBuffer frame = new UnsafeBuffer(0, 0);
  TlsLink link;

  /** Whether the link has yet to read its last connection to the end. */
  boolean held;

  boolean ended;

  FrameReader(TlsLink link) {
    this.link = link;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    if (held) {
      return;
    }
    link.onBytes();
    try {
      while (!held && !ended && link.wantsFrames() && input.readableBytes() >= Integer.BYTES) {
        int length = input.getIntLE(input.readerIndex());
        if (length == END && !link.isGreeting()) {
          ended = true;
          link.onEnd();
          break;
        }
        if (length < 0 || length > link.maxFrameBytes()) {
          throw new MalformedException(
              "a frame of "
                  + Integer.toUnsignedString(length)
                  + " bytes is over the limit of "
                  + link.maxFrameBytes());
        }
        if (input.readableBytes() - Integer.BYTES < length) {
          return;
        }
        int start = input.readerIndex() + Integer.BYTES;
        input.readerIndex(start + length);
        ByteBuffer memory = input.internalNioBuffer(start, length);
        frame.wrap(memory, memory.position(), length);
        link.onFrame(frame);
      }
    } catch (RuntimeException | Error e) {
      link.onReadFailure(e);
    }
    if (ended || !link.wantsFrames()) {
      input.skipBytes(input.readableBytes());
    }
  }

  /** Nothing follows in the pipeline, and to pass this on would wake a socket's own thread. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake) {
      if (handshake.isSuccess()) {
        link.onHandshake();
      } else {
        link.onChannelFailure(handshake.cause());
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    if (isNeeded()) {
      link.readRing();
      link.lose("the other end closed the link");
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (isNeeded()) {
      link.onChannelFailure(cause);
    }
  }

  /** The other end may have gone over to a connection whose greeting never arrives here. */
  private boolean isNeeded() {
    return !ended || link.writesTo(this);
  }
}
