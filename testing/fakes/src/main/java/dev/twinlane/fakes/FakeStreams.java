package dev.twinlane.fakes;

import dev.twinlane.io.ByteStream;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;

/**
 * Byte streams on the fake network, under all its faults. A target's host is an endpoint's name.
 * Writes are cut at random places, so a reader meets partial messages and a break can lose any
 * tail. A stream whose peer is silent ends as a link does, as if TCP had given up.
 */
public final class FakeStreams implements LinkHandler {
  private static final int WRITES_PER_CUT = 4;

  private final ByteStream.Handler handler;
  private final RandomGenerator random;
  private final IdentityHashMap<Link, Stream> streams = new IdentityHashMap<>();

  private FakeStreams(Environment environment, ByteStream.Handler handler) {
    this.handler = handler;
    this.random = environment.random();
  }

  /** Accepts the streams that are opened to this environment's endpoint and the port. */
  public static void listen(Environment environment, int port, ByteStream.Handler handler) {
    environment.network().listen(service(port), any -> true, new FakeStreams(environment, handler));
  }

  /** Returns the service under which an {@link Observer} sees a port's bytes. */
  public static String service(int port) {
    return "port " + port;
  }

  static ByteStream open(
      Environment environment, ByteStream.Target target, ByteStream.Handler handler) {
    FakeStreams end = new FakeStreams(environment, handler);
    return end.streamOf(environment.network().connect(target.host(), service(target.port()), end));
  }

  @Override
  public void onOpen(Link link) {
    handler.onOpen(streamOf(link));
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    try {
      handler.onBytes(streamOf(link), buffer, offset, length);
    } catch (MalformedException e) {
      if (streams.containsKey(link)) {
        link.close();
        end(link, String.valueOf(e.getMessage()));
      }
    }
  }

  @Override
  public void onClose(Link link) {
    end(link, "the connection ended");
  }

  private void end(Link link, String reason) {
    handler.onClose(Objects.requireNonNullElse(streams.remove(link), new Stream(link)), reason);
  }

  private Stream streamOf(Link link) {
    return streams.computeIfAbsent(link, Stream::new);
  }

  private final class Stream implements ByteStream {
    private final Link link;

    Stream(Link link) {
      this.link = link;
    }

    @Override
    public void write(DirectBuffer buffer, int offset, int length) {
      if (backlogBytes() + length > MAX_BACKLOG_BYTES) {
        ((FakeLink) link).reset();
        return;
      }
      int cut = length > 0 && random.nextInt(WRITES_PER_CUT) == 0 ? random.nextInt(length) : 0;
      if (cut > 0) {
        link.send(buffer, offset, cut);
      }
      if (length > 0) {
        link.send(buffer, offset + cut, length - cut);
      }
    }

    @Override
    public void flush() {
      link.flush();
    }

    @Override
    public long backlogBytes() {
      return link.backlogBytes();
    }

    @Override
    public void close() {
      streams.remove(link);
      link.close();
    }
  }
}
