package dev.twinlane.exchange;

import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.SymbolTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;

/** The links to one stream: their subscriptions, credit and heartbeats. */
final class Subscribers implements LinkHandler {
  private final List<Subscriber> all = new ArrayList<>();
  private final Set<String> nodes = new HashSet<>();
  private final History history;
  private final Supplier<StreamMessage.Heartbeat> heartbeat;
  private final Supplier<SymbolTable> symbols;

  Subscribers(
      History history, Supplier<StreamMessage.Heartbeat> heartbeat, Supplier<SymbolTable> symbols) {
    this.symbols = symbols;
    this.history = history;
    this.heartbeat = heartbeat;
  }

  int size() {
    return all.size();
  }

  /** Returns how many may be sent more items. The others only listen for heartbeats. */
  int withCredit() {
    int count = 0;
    for (int i = 0; i < all.size(); i++) {
      count += all.get(i).wants(Long.MAX_VALUE) ? 1 : 0;
    }
    return count;
  }

  /** Returns how many nodes have ever had a link. */
  int nodesSeen() {
    return nodes.size();
  }

  Subscriber get(int index) {
    return all.get(index);
  }

  void sendHeartbeats() {
    StreamMessage.Heartbeat message = heartbeat.get();
    for (Subscriber subscriber : all) {
      // A reader that is not draining its link must not make it grow.
      if (subscriber.link.backlogBytes() < Link.MAX_BACKLOG_BYTES / 2) {
        StreamMessage.CODEC.send(subscriber.link, message);
      }
    }
  }

  @Override
  public void onOpen(Link link) {
    nodes.add(link.peer());
    all.add(new Subscriber(link));
    List<StreamMessage.Life> lives = history.earlierLives();
    if (!lives.isEmpty()) {
      StreamMessage.CODEC.send(link, new StreamMessage.EarlierLives(lives));
    }
    StreamMessage.CODEC.send(link, heartbeat.get());
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    Subscriber subscriber = find(link);
    StreamMessage message = StreamMessage.CODEC.decode(buffer, offset, length);
    if (message instanceof StreamMessage.AskHours ask) {
      tellHours(link, ask.day());
    } else if (message instanceof StreamMessage.Ping) {
      link.send(buffer, offset, length);
    } else if (!subscriber.take(message)) {
      throw new MalformedException("a subscriber may only subscribe, give credit and ping");
    }
  }

  @Override
  public void onClose(Link link) {
    all.removeIf(subscriber -> subscriber.link.equals(link));
  }

  /** A day that is no longer kept shows as one that closed as it opened. */
  private void tellHours(Link link, int number) {
    long published = heartbeat.get().next();
    if (number >= 1 && number <= Sequences.MAX_DAYS && Sequences.first(number) < published) {
      Day day = history.dayOf(Math.max(Sequences.first(number), history.firstKept()));
      long closeNs = published > day.closeSequence() ? day.closeNs() : StreamMessage.Hours.OPEN;
      StreamMessage.CODEC.send(
          link,
          new StreamMessage.Hours(
              number,
              day.openNs,
              day.number == number ? closeNs : day.openNs,
              symbols.get().splitsBefore(number)));
    }
  }

  private Subscriber find(Link link) {
    for (int i = 0; i < all.size(); i++) {
      if (all.get(i).link.equals(link)) {
        return all.get(i);
      }
    }
    throw new IllegalStateException("a frame came on a link that is not open");
  }
}
