package dev.twinlane.trail;

import dev.twinlane.io.Background;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import java.io.IOException;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Serves a log node's trail. The lane's thread only passes requests and answers on. */
public final class TrailService implements LinkHandler {
  private static final int MAX_WAITING = 16;

  private final StoredTrail trail;
  private final Background background;
  private int waiting;

  private TrailService(StoredTrail trail, Background background) {
    this.trail = trail;
    this.background = background;
  }

  public static void listen(Environment environment, Predicate<String> allowed, StoredTrail trail) {
    TrailService service = new TrailService(trail, environment.background("trail-reader"));
    environment.network().listen(TrailMessage.SERVICE, allowed, service);
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    TrailMessage request = TrailMessage.CODEC.decode(buffer, offset, length);
    if (waiting == MAX_WAITING) {
      TrailMessage.CODEC.send(link, new TrailMessage.Failed("it has too many searches waiting"));
      return;
    }
    waiting++;
    background.submit(
        () -> encode(answer(request)),
        answer -> {
          waiting--;
          link.send(new UnsafeBuffer(answer), 0, answer.length);
        });
  }

  /** No question about the past may stop a node that is trading. */
  private TrailMessage answer(TrailMessage request) {
    try {
      if (request instanceof TrailMessage.About about) {
        return new TrailMessage.Found(trail.about(about.strategy(), about.id()));
      } else if (request instanceof TrailMessage.Read read) {
        return trail.part(read.query());
      }
      return new TrailMessage.Failed("that is not a request");
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      return new TrailMessage.Failed("its files cannot be read: " + e);
    }
  }

  private static byte[] encode(TrailMessage answer) {
    byte[] bytes = TrailMessage.CODEC.toBytes(answer);
    return bytes.length <= Link.MAX_FRAME_BYTES
        ? bytes
        : encode(new TrailMessage.Failed("the answer is too large; read its files instead"));
  }
}
