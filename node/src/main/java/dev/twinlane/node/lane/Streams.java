package dev.twinlane.node.lane;

import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.node.link.Streaming;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/** Serves workers' streams. A slow worker only falls behind, and is then served from disk. */
final class Streams implements LinkHandler {
  private final ReplicatedLog log;
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final ExpandableArrayBuffer chunk = new ExpandableArrayBuffer();

  Streams(ReplicatedLog log) {
    this.log = log;
  }

  /** Returns whether there may be more to send at once. */
  boolean pump(LaneState state) {
    boolean more = false;
    for (int i = 0; i < subscriptions.size(); i++) {
      more |= subscriptions.get(i).pump(state, chunk);
    }
    return more;
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    Streaming message = Streaming.CODEC.decode(buffer, offset, length);
    if (message instanceof Streaming.Subscribe request) {
      MalformedException.check(request.from() > 0, "positions count from 1");
      onClose(link);
      if (request.strategies().length > 0) {
        subscriptions.add(new Subscription(link, request, log));
      }
    } else if (message instanceof Streaming.Credit credit) {
      Subscription subscription = find(link);
      if (subscription != null) {
        subscription.credit(credit.bytes());
      }
    } else {
      throw new MalformedException("expected a subscription or credit");
    }
  }

  @Override
  public void onClose(Link link) {
    Subscription subscription = find(link);
    if (subscription != null) {
      subscription.close();
      subscriptions.remove(subscription);
    }
  }

  private @Nullable Subscription find(Link link) {
    return subscriptions.stream().filter(s -> s.link.equals(link)).findAny().orElse(null);
  }
}
