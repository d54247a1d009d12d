package dev.twinlane.gateway.serve;

import dev.twinlane.gateway.log.GatewayReplica;
import dev.twinlane.gateway.log.Proposer;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.order.Admission;
import dev.twinlane.gateway.state.order.OrderBytes;
import dev.twinlane.io.Link;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.VenueSymbols;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds a site's intents back from the log while either member, or the venue, has enough to do. So
 * the log never has a backlog, and pulses, the venue's answers and halts wait for no burst.
 * Strategies take turns. To the state, an intent that waits here is one that is still on its
 * worker's link.
 */
final class Intake {
  /** So many of a site's intents may be on their way through the log. */
  static final int WINDOW = 512;

  /**
   * A site that is alone has the log to itself, and commits by way of a witness that may be far.
   */
  private static final int WINDOW_ALONE = 4 * WINDOW;

  /** So many may follow a pulse of the other site, which thus cannot fall far behind. */
  private static final int BETWEEN_PULSES = 2 * WINDOW;

  /** With so many waiting, the workers get no echo, and keep their intents. */
  private static final int MOST_WAITING = 1_000_000;

  private static final long LOOK_AGAIN_NS = 2_000_000;

  private final GatewayReplica replica;
  private final Int2ObjectHashMap<Line> lines = new Int2ObjectHashMap<>();

  /** The lines that have intents, in turn. */
  private final ArrayDeque<Line> ready = new ArrayDeque<>();

  /** Those among them that would add to a venue's backlog are kept here instead. */
  private final List<Line> held = new ArrayList<>();

  private long lookAgainAtNs;
  private int waiting;
  private int proposed;
  private long otherPulses;
  private int sinceOthersPulse;

  /** An intent and the link that brought it, or a halt that is to follow such intents. */
  private record Waiting(@Nullable Link link, int venue, Input input) {}

  /** One strategy's intents, in the order in which they came. */
  private final class Line implements Proposer.Outcome {
    final ArrayDeque<Waiting> intents = new ArrayDeque<>(2);
    int underWay;

    /** How often the venue changes from one of the intents to the next. */
    int changesOfVenue;

    void add(Waiting next) {
      changesOfVenue += intents.isEmpty() || intents.getLast().venue == next.venue ? 0 : 1;
      intents.add(next);
      waiting++;
    }

    Waiting take() {
      Waiting first = intents.remove();
      changesOfVenue -= intents.isEmpty() || intents.getFirst().venue == first.venue ? 0 : 1;
      waiting--;
      return first;
    }

    @Override
    public void onApplied(String refusal) {
      onLost();
    }

    @Override
    public void onLost() {
      underWay--;
      proposed--;
    }
  }

  Intake(GatewayReplica replica) {
    this.replica = replica;
  }

  boolean isFull() {
    return waiting >= MOST_WAITING;
  }

  void add(Link link, long epoch, Order intent) {
    Line line = lines.computeIfAbsent(intent.strategy, any -> new Line());
    if (line.intents.isEmpty()) {
      ready.add(line);
    }
    line.add(
        new Waiting(
            link,
            VenueSymbols.venueOf(intent.symbol),
            new Input.Submit(epoch, OrderBytes.of(intent))));
    admit();
  }

  /** Returns whether a strategy has an intent here that was caused by a time, or with 0 any. */
  boolean hasCausedBy(int strategy, long untilNs) {
    Line line = lines.get(strategy);
    return line != null
        && line.intents.stream()
            .anyMatch(
                one ->
                    one.input instanceof Input.Submit submit
                        && (untilNs == 0
                            || OrderBytes.read(submit.order()).causeTimeNs <= untilNs));
  }

  /** Has a halt logged behind the intents that its strategy has here now. */
  void addBehind(Input.Halt halt) {
    Line line = Objects.requireNonNull(lines.get(halt.strategy()));
    line.add(new Waiting(null, line.intents.getLast().venue, halt));
  }

  void poll(long nowNs) {
    if (nowNs >= lookAgainAtNs) {
      lookAgainAtNs = nowNs + LOOK_AGAIN_NS;
      ready.addAll(held);
      held.clear();
    }
    admit();
  }

  /** Drops what came by a link that has closed. The next emitter finds it in the outbox. */
  void drop(Link link) {
    for (Line line : lines.values()) {
      for (int left = line.intents.size(); left > 0; left--) {
        Waiting one = line.take();
        if (!link.equals(one.link)) {
          line.add(one);
        }
      }
    }
    ready.removeIf(line -> line.intents.isEmpty());
    held.removeIf(line -> line.intents.isEmpty());
  }

  private void admit() {
    while (!ready.isEmpty() && hasRoom()) {
      Line line = ready.remove();
      if (!takeTurn(line)) {
        held.add(line);
      } else if (!line.intents.isEmpty()) {
        ready.add(line);
      }
    }
  }

  /** Proposes or drops the first of a line, or returns false if that must wait. */
  private boolean takeTurn(Line line) {
    if (line.intents.element().input instanceof Input.Submit first) {
      Admission admission = replica.state().admission();
      Order intent = OrderBytes.read(first.order());
      if (admission.isOver(intent.strategy, first.epoch())) {
        line.take();
        return true;
      } else if (line.changesOfVenue == 0 && admission.addsToABacklog(intent, line.underWay)) {
        return false; // Unless that would hold up an intent for another venue.
      }
    }
    line.underWay++;
    proposed++;
    sinceOthersPulse++;
    replica.proposer().propose(line.take().input, line);
    return true;
  }

  private boolean hasRoom() {
    if (!replica.hasCompany() || replica.otherPulses() != otherPulses) {
      otherPulses = replica.otherPulses();
      sinceOthersPulse = 0;
    }
    return proposed < (replica.hasCompany() ? WINDOW : WINDOW_ALONE)
        && sinceOthersPulse < BETWEEN_PULSES;
  }
}
