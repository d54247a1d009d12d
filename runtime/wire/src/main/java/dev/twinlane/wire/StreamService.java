package dev.twinlane.wire;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.agrona.DirectBuffer;

/**
 * Serves a stream to a site's lanes. It is silent unless it is current, so that the lanes of a site
 * that is cut off are led from the other.
 */
public abstract class StreamService implements LinkHandler, Agent {
  private static final int FRAMES_PER_TURN = 512;
  private static final long BACKED_UP_BYTES = 4 << 20;

  private final long heartbeatGapNs;
  private final Map<Link, Subscriber> subscribers = new LinkedHashMap<>();
  private long heartbeatAtNs;

  private static final class Subscriber extends StreamDemand {
    boolean greeted;

    Subscriber(Link link) {
      super(link);
    }
  }

  protected StreamService(Settings settings) {
    heartbeatGapNs = settings.failureTimeoutNs() / 10;
  }

  /** Returns the number of the next item to be published. */
  protected abstract long published();

  protected abstract boolean isCurrent();

  protected abstract StreamMessage.Heartbeat heartbeat();

  /** Returns the number after the last item of a day that is over. */
  protected abstract long endOf(int day);

  /**
   * Sends the item with a number, perhaps with others, and returns the number after them, or the
   * same number if it must wait.
   */
  protected abstract long send(Link link, long sequence);

  /** Sends a subscriber its part of a run of so many ticks. */
  protected final void sendTicks(Link link, DirectBuffer run, int count) {
    selectionOf(link).send(run, count);
  }

  protected final Selection selectionOf(Link link) {
    return Objects.requireNonNull(subscribers.get(link)).selection;
  }

  /** Sends a message to each subscriber that is not backed up. */
  protected final void tellAll(StreamMessage message) {
    subscribers.forEach(
        (link, subscriber) -> {
          if (subscriber.greeted && link.backlogBytes() < BACKED_UP_BYTES) {
            StreamMessage.CODEC.send(link, message);
          }
        });
  }

  /** Hears what only one of the streams takes. */
  protected void onOther(Link link, StreamMessage message) {
    throw new MalformedException("a subscriber may only subscribe, give credit and ping");
  }

  @Override
  public final void onOpen(Link link) {
    subscribers.put(link, new Subscriber(link));
    introduce(link);
  }

  /** Sends what a new link must hear before anything else. */
  protected void introduce(Link link) {}

  @Override
  public final void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    Subscriber subscriber = Objects.requireNonNull(subscribers.get(link));
    StreamMessage message = StreamMessage.CODEC.decode(buffer, offset, length);
    if (subscriber.take(message)) {
      return;
    }
    if (!(message instanceof StreamMessage.Ping)) {
      onOther(link, message);
    } else if (isCurrent()) {
      link.send(buffer, offset, length);
    }
  }

  @Override
  public final void onClose(Link link) {
    subscribers.remove(link);
  }

  /** Returns the highest number that a subscriber waits for, or 0. */
  protected final long furthestWanted() {
    long furthest = 0;
    for (Subscriber subscriber : subscribers.values()) {
      furthest = Math.max(furthest, subscriber.next);
    }
    return furthest;
  }

  /** Returns when it next has something to send. */
  @Override
  public final long poll(long nowNs) {
    if (!isCurrent()) {
      return Long.MAX_VALUE;
    }
    boolean due = nowNs >= heartbeatAtNs;
    heartbeatAtNs = due ? nowNs + heartbeatGapNs : heartbeatAtNs;
    boolean more = false;
    for (Map.Entry<Link, Subscriber> entry : subscribers.entrySet()) {
      Link link = entry.getKey();
      Subscriber subscriber = entry.getValue();
      if (link.backlogBytes() < BACKED_UP_BYTES) {
        more |= subscriber.greeted && serve(link, subscriber);
        if (due || !subscriber.greeted) {
          subscriber.greeted = true;
          StreamMessage.CODEC.send(link, heartbeat());
        }
      }
    }
    return more ? nowNs : heartbeatAtNs;
  }

  /** Returns whether more is wanted. */
  private boolean serve(Link link, Subscriber subscriber) {
    long published = published();
    for (int frames = 0; frames < FRAMES_PER_TURN; frames++) {
      int day = Sequences.day(subscriber.next);
      if (subscriber.next >= Math.min(subscriber.until, published)) {
        return false;
      } else if (day < Sequences.day(published) && subscriber.next >= endOf(day)) {
        StreamMessage.CODEC.send(link, new StreamMessage.DayEnd(endOf(day)));
        subscriber.until = 0;
      } else {
        long from = subscriber.next;
        subscriber.next = send(link, from);
        if (subscriber.next == from) {
          return false;
        }
      }
    }
    return true;
  }
}
