package dev.twinlane.gateway.serve;

import dev.twinlane.gateway.GatewayClock;
import dev.twinlane.gateway.log.GatewayLog;
import dev.twinlane.gateway.log.Proposer;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.login.OpenRequests;
import dev.twinlane.gateway.state.order.Admission;
import dev.twinlane.gateway.state.order.OrderBytes;
import dev.twinlane.io.Link;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.VenueMessage;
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
 * Strategies take {@link Turns}. To the state, an intent that waits here is one that is still on
 * its worker's link. One that grows too old here goes back to its emitter, and costs the log
 * nothing.
 */
final class Intake {

  /** So many may follow a pulse of the other site, which thus cannot fall far behind. */
  private static final int BETWEEN_PULSES = 2 * Window.MOST;

  /** With so many waiting, the workers get no echo, and keep their intents. */
  private static final int MOST_WAITING = 1_000_000;

  /** A round ends so many intents without logging them, since a whole burst may expire at once. */
  private static final int ENDED_IN_A_ROUND = 1024;

  private static final long LOOK_AGAIN_NS = 2_000_000;

  private final GatewayLog replica;
  private final GatewayClock clock;
  private final Int2ObjectHashMap<Line> lines = new Int2ObjectHashMap<>();

  /** The lines that have intents, in turn. */
  private final Turns<Line> ready = new Turns<>();

  /** Those among them that would add to a venue's backlog are kept here instead. */
  private final List<Line> held = new ArrayList<>();

  private long lookAgainAtNs;
  private int waiting;

  private final Window window = new Window();
  private int endedThisRound;
  private long otherPulses;
  private int sinceOthersPulse;

  private sealed interface Waiting {
    int venue();

    /** Returns whether it is a cancel, a hedge, a later leg or a halt. */
    default boolean isUrgent() {
      return true;
    }
  }

  private record Intent(Link link, long epoch, Order order, long sinceNs) implements Waiting {
    @Override
    public int venue() {
      return Math.min(VenueSymbols.venueOf(order.symbol), VenueSymbols.MAX_VENUES);
    }

    @Override
    public boolean isUrgent() {
      return order.linked || order.maxAgeNs == Order.NEVER_EXPIRES;
    }
  }

  /** A halt that is to follow the intents before it. */
  private record Halt(Input.Halt halt, int venue) implements Waiting {}

  /** One strategy's intents, in the order in which they came. */
  private final class Line implements Proposer.Outcome {
    final ArrayDeque<Waiting> intents = new ArrayDeque<>(2);
    int underWay;
    int urgent;

    /** Whether only a few intents have waited at once, since it was last empty. */
    boolean quiet = true;

    /** How often the venue changes from one of the intents to the next. */
    int changesOfVenue;

    /** The last intent that went back from here, or that was dropped as a later leg of that. */
    @Nullable Intent ended;

    /** The legs of a group have successive IDs. */
    boolean endsWithItsFirstLeg(Intent next) {
      return next.order.linked
          && ended != null
          && ended.epoch == next.epoch
          && ended.order.id + 1 == next.order.id;
    }

    void add(Waiting next) {
      changesOfVenue += intents.isEmpty() || intents.getLast().venue() == next.venue() ? 0 : 1;
      quiet = intents.isEmpty() || (quiet && intents.size() < OpenRequests.FEW);
      urgent += next.isUrgent() ? 1 : 0;
      intents.add(next);
      waiting++;
    }

    Waiting take() {
      Waiting first = intents.remove();
      changesOfVenue -= intents.isEmpty() || intents.getFirst().venue() == first.venue() ? 0 : 1;
      urgent -= first.isUrgent() ? 1 : 0;
      waiting--;
      return first;
    }

    @Override
    public void onApplied(String refusal) {
      underWay--;
      window.onApplied(clock.timeNs());
    }

    @Override
    public void onLost() {
      underWay--;
      window.onLost();
    }
  }

  Intake(GatewayLog replica, GatewayClock clock) {
    this.clock = clock;
    this.replica = replica;
  }

  boolean isFull() {
    return waiting >= MOST_WAITING;
  }

  void add(Link link, long epoch, Order intent) {
    Line line = lines.computeIfAbsent(intent.strategy, any -> new Line());
    Order copy = new Order();
    copy.copyFrom(intent);
    long timeNs = clock.timeNs();
    line.add(new Intent(link, epoch, copy, timeNs));
    if (line.intents.size() == 1) {
      awaitTurn(line);
    }
    admit(timeNs);
  }

  /** Returns whether a strategy has an intent here that was caused by a time, or with 0 any. */
  boolean hasCausedBy(int strategy, long untilNs) {
    Line line = lines.get(strategy);
    return line != null
        && line.intents.stream()
            .anyMatch(
                one ->
                    one instanceof Intent intent
                        && (untilNs == 0 || intent.order.causeTimeNs <= untilNs));
  }

  /** Has a halt logged behind the intents that its strategy has here now. */
  void addBehind(Input.Halt halt) {
    Line line = Objects.requireNonNull(lines.get(halt.strategy()));
    line.add(new Halt(halt, line.intents.getLast().venue()));
  }

  void poll(long nowNs) {
    endedThisRound = 0;
    if (nowNs >= lookAgainAtNs) {
      lookAgainAtNs = nowNs + LOOK_AGAIN_NS;
      held.forEach(this::awaitTurn);
      held.clear();
    }
    if (!ready.isEmpty()) {
      admit(clock.timeNs());
    }
  }

  /** Drops what came by a link that has closed. The next emitter finds it in the outbox. */
  void drop(Link link) {
    for (Line line : lines.values()) {
      for (int left = line.intents.size(); left > 0; left--) {
        Waiting one = line.take();
        if (!(one instanceof Intent intent && intent.link.equals(link))) {
          line.add(one);
        }
      }
    }
    ready.removeIf(line -> line.intents.isEmpty());
    held.removeIf(line -> line.intents.isEmpty());
  }

  private void admit(long timeNs) {
    while (!ready.isEmpty() && hasRoom()) {
      Line line = ready.take(window.hasRoomForABurst(replica.hasCompany()));
      if (line == null) {
        return;
      } else if (!takeTurn(line, timeNs)) {
        held.add(line);
      } else if (!line.intents.isEmpty()) {
        awaitTurn(line);
      }
    }
  }

  private void awaitTurn(Line line) {
    ready.add(
        line.quiet ? Turns.Rank.QUIET : line.urgent > 0 ? Turns.Rank.URGENT : Turns.Rank.BUSY,
        line);
  }

  /** Proposes or drops the first of a line, or returns false if that must wait. */
  private boolean takeTurn(Line line, long timeNs) {
    if (!(line.intents.element() instanceof Intent first)) {
      Halt halt = (Halt) line.take();
      propose(halt.halt, line, halt.venue, timeNs);
      return true;
    }
    Order order = first.order;
    Admission admission = replica.state().admission();
    boolean isVoid =
        admission.isOver(order.strategy, first.epoch) || line.endsWithItsFirstLeg(first);
    if (isVoid || hasGrownTooOld(first, timeNs, admission)) {
      if (!line.quiet && endedThisRound++ >= ENDED_IN_A_ROUND) {
        return false;
      }
      line.take();
      line.ended = first;
      if (!isVoid) {
        VenueMessage.CODEC.send(
            first.link, new VenueMessage.TooLate(order.strategy, first.epoch, order.id));
      }
    } else if (line.changesOfVenue == 0
        && admission.addsToABacklog(order, line.underWay, window.countAt(first.venue()))) {
      return false; // Unless that would hold up an intent for another venue.
    } else {
      line.take();
      propose(new Input.Submit(first.epoch, OrderBytes.of(order)), line, first.venue(), timeNs);
    }
    return true;
  }

  /**
   * The head of a long line is always nearly too old. It would expire in the log or at its login,
   * and take the place of one that can still go. So the longer it has waited, the sooner it ends.
   */
  private boolean hasGrownTooOld(Intent intent, long timeNs, Admission admission) {
    Order order = intent.order;
    long waitedNs = Math.min(timeNs - intent.sinceNs, order.maxAgeNs);
    if (waitedNs <= 0 || intent.isUrgent()) {
      return false;
    }
    long marginNs = waitedNs / 5 + Math.min(waitedNs, window.commitNs() + admission.wayNs(order));
    return Order.tooOldToSend(timeNs - order.causeTimeNs + marginNs, order.maxAgeNs);
  }

  private void propose(Input input, Line line, int venue, long timeNs) {
    line.underWay++;
    window.onProposed(venue, line.quiet, timeNs);
    sinceOthersPulse++;
    replica.proposer().propose(input, line);
  }

  private boolean hasRoom() {
    if (!replica.hasCompany() || replica.otherPulses() != otherPulses) {
      otherPulses = replica.otherPulses();
      sinceOthersPulse = 0;
    }
    return window.hasRoom(replica.hasCompany()) && sinceOthersPulse < BETWEEN_PULSES;
  }
}
