package dev.twinlane.host;

import dev.twinlane.io.Datagrams;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** One host's UDP sockets. Only the host's thread touches it. */
final class DatagramSockets {
  /** A few milliseconds of reading. A datagram that stays in its socket may be lost. */
  private static final int READS_PER_ROUND = 1024;

  private final Host host;
  private final EventLoop loop;
  private final Sockets sockets;
  private final List<DatagramChannel> channels = new ArrayList<>();

  DatagramSockets(Host host, EventLoop loop, Sockets sockets) {
    this.host = host;
    this.loop = loop;
    this.sockets = sockets;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  Datagrams open(Datagrams.Place at, String networkInterface, Datagrams.Handler handler)
      throws IOException {
    InetSocketAddress address = address(at);
    boolean group = address.getAddress().isMulticastAddress();
    NetworkInterface card = group ? NetworkInterface.getByName(networkInterface) : null;
    if (group && card == null) {
      throw new IOException("cannot join " + at + ": no interface is named " + networkInterface);
    }
    DatagramChannel channel = sockets.newDatagramSocket();
    channel
        .config()
        .setReuseAddress(group)
        .setReceiveBufferSize(Datagrams.RECEIVE_BYTES)
        .setRecvByteBufAllocator(
            new FixedRecvByteBufAllocator(Datagrams.MAX_BYTES)
                .maxMessagesPerRead(channel instanceof UnixChannel ? 1 : READS_PER_ROUND));
    channel.pipeline().addLast(new Reader(handler));
    loop.register(channel);
    // Bound to the wildcard, it would get every group on this port that any process has joined.
    Throwable failure = channel.bind(address).cause();
    if (failure == null && group) {
      failure = channel.joinGroup(address, card).cause();
    }
    if (failure != null) {
      channel.close();
      throw new IOException("cannot listen at " + at + ": " + Sockets.reason(failure), failure);
    }
    channels.add(channel);
    return (to, buffer, offset, length) -> {
      if (channel.isWritable()) {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        channel.writeAndFlush(new DatagramPacket(Unpooled.wrappedBuffer(bytes), address(to)));
      }
    };
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  void close() {
    channels.forEach(DatagramChannel::close);
  }

  private static InetSocketAddress address(Datagrams.Place place) {
    return new InetSocketAddress(place.address(), place.port());
  }

  private final class Reader extends SimpleChannelInboundHandler<DatagramPacket> {
    private final Datagrams.Handler handler;
    private final ByteBuffer bytes = ByteBuffer.allocateDirect(Datagrams.MAX_BYTES);
    private final UnsafeBuffer view = new UnsafeBuffer(bytes);

    Reader(Datagrams.Handler handler) {
      this.handler = handler;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet)
        throws IOException {
      int length = packet.content().readableBytes();
      packet.content().readBytes(bytes.clear().limit(length));
      if (host.isRunning()) {
        handler.onDatagram(view, 0, length);
      }
      if (context.channel() instanceof UnixChannel socket) {
        readOn(socket.fd());
      }
    }

    /** A plain read spares each further datagram a pooled buffer, and its sender's address. */
    private void readOn(FileDescriptor socket) throws IOException {
      for (int reads = 1; reads < READS_PER_ROUND && host.isRunning(); reads++) {
        int length = socket.readAddress(view.addressOffset(), 0, view.capacity());
        if (length == 0) {
          return;
        }
        // Netty takes a datagram with no bytes for the end of a stream.
        handler.onDatagram(view, 0, Math.max(0, length));
      }
    }

    /** An error of the socket is one more way to lose a datagram. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!(cause instanceof IOException)) {
        host.fail(cause);
      }
    }
  }
}
