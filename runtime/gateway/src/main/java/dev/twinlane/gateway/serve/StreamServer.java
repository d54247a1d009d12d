package dev.twinlane.gateway.serve;

import dev.twinlane.gateway.log.Replica;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.StreamMessage;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.agrona.DirectBuffer;

/**
 * Serves one of the two streams to a site's lanes. It is silent unless its member is current, so
 * that the lanes of a site that is cut off are led from the other.
 */
public abstract class StreamServer implements LinkHandler {
  private static final int FRAMES_PER_TURN = 512;
  private static final long BACKED_UP_BYTES = 4 << 20;

  /** The log never forgets, so the gateway has one life. */
  private static final StreamMessage.Life LIFE = new StreamMessage.Life(1, 0);

  final Replica replica;
  private final long heartbeatGapNs;
  private final Map<Link, Subscriber> subscribers = new LinkedHashMap<>();
  private long heartbeatAtNs;

  private static final class Subscriber {
    boolean greeted;
    long next;
    long until;
  }

  StreamServer(Replica replica, Settings settings) {
    this.replica = replica;
    heartbeatGapNs = settings.failureTimeoutNs() / 10;
  }

  /** Returns the number of the next item to be published. */
  abstract long published(GatewayState state);

  /** Returns a time that no later item precedes. */
  abstract long timeNs(GatewayState state);

  /** Returns the number after the last item of a day that is over. */
  abstract long endOf(int day, GatewayState state);

  /** Sends the item with a number, perhaps with others, and returns the number after them. */
  abstract long send(Link link, long sequence, GatewayState state);

  /** Hears what only one of the streams takes. */
  void onOther(StreamMessage message) {
    throw new MalformedException("a subscriber may only subscribe, give credit and ping");
  }

  @Override
  public final void onOpen(Link link) {
    subscribers.put(link, new Subscriber());
  }

  @Override
  public final void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    Subscriber subscriber = Objects.requireNonNull(subscribers.get(link));
    StreamMessage message = StreamMessage.CODEC.decode(buffer, offset, length);
    if (message instanceof StreamMessage.Subscribe subscribe) {
      MalformedException.check(subscribe.from() >= 0, "a subscription starts below 0");
      subscriber.next = subscribe.from();
      subscriber.until = subscribe.until();
    } else if (message instanceof StreamMessage.Credit credit) {
      subscriber.until = Math.max(subscriber.until, credit.until());
    } else if (!(message instanceof StreamMessage.Ping)) {
      onOther(message);
    } else if (replica.current()) {
      link.send(buffer, offset, length);
    }
  }

  @Override
  public final void onClose(Link link) {
    subscribers.remove(link);
  }

  /** Returns when it next has something to send. */
  public final long poll(long nowNs) {
    if (!replica.current()) {
      return Long.MAX_VALUE;
    }
    GatewayState state = replica.state();
    boolean due = nowNs >= heartbeatAtNs;
    heartbeatAtNs = due ? nowNs + heartbeatGapNs : heartbeatAtNs;
    boolean more = false;
    for (Map.Entry<Link, Subscriber> entry : subscribers.entrySet()) {
      Link link = entry.getKey();
      Subscriber subscriber = entry.getValue();
      if (link.backlogBytes() < BACKED_UP_BYTES) {
        more |= subscriber.greeted && serve(link, subscriber, state);
        if (due || !subscriber.greeted) {
          subscriber.greeted = true;
          StreamMessage.Source source = new StreamMessage.Source(state.identity());
          StreamMessage.CODEC.send(
              link,
              new StreamMessage.Heartbeat(source, LIFE, timeNs(state), published(state), false));
        }
      }
    }
    return more ? nowNs : heartbeatAtNs;
  }

  /** Returns whether more is wanted. */
  private boolean serve(Link link, Subscriber subscriber, GatewayState state) {
    long published = published(state);
    for (int frames = 0; frames < FRAMES_PER_TURN; frames++) {
      int day = Sequences.day(subscriber.next);
      if (subscriber.next >= Math.min(subscriber.until, published)) {
        return false;
      } else if (day < Sequences.day(published) && subscriber.next >= endOf(day, state)) {
        StreamMessage.CODEC.send(link, new StreamMessage.DayEnd(endOf(day, state)));
        subscriber.until = 0;
      } else {
        subscriber.next = send(link, subscriber.next, state);
      }
    }
    return true;
  }
}
