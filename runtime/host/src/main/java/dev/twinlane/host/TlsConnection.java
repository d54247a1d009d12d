package dev.twinlane.host;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;

/**
 * One socket with one set of TLS keys. It carries a {@link TlsLink} until those have done enough.
 */
@SuppressWarnings("FutureReturnValueIgnored") // failures arrive through the pipeline
final class TlsConnection {
  final Channel channel;
  final SslHandler tls;
  final FrameWriter writer;
  final FrameReader reader;

  /** What its frames have held, both ways. */
  long carriedBytes;

  /** Frames are read on the host's {@code loop}, whichever thread has the socket. */
  @SuppressWarnings(
      "deprecation") // Netty 4.2 has nothing else that keeps a handler's events in order
  TlsConnection(Channel channel, SslHandler tls, TlsLink link, EventLoop loop) {
    this.channel = channel;
    this.tls = tls;
    writer = new FrameWriter(channel);
    reader = new FrameReader(link);
    channel.pipeline().addLast(tls).addLast(loop, reader);
  }

  /** Shows the link the frames that the reader has held back. */
  void resumeReading() {
    reader.held = false;
    ChannelHandlerContext beneathReader = channel.pipeline().context(tls);
    if (beneathReader != null) {
      beneathReader.fireChannelRead(Unpooled.EMPTY_BUFFER);
    }
  }

  void closeOnceWritten() {
    channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(written -> close());
  }

  /** Closes beneath TLS, whose farewell would wait for a peer that may be gone. */
  void close() {
    ChannelHandlerContext beneathTls = channel.pipeline().context(tls);
    if (beneathTls != null) {
      beneathTls.close();
    }
  }
}
