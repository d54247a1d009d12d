package dev.twinlane.evidence.check;

import dev.twinlane.evidence.Arrival;
import dev.twinlane.evidence.Fault;
import dev.twinlane.evidence.Listings;
import dev.twinlane.evidence.Replayed;
import dev.twinlane.evidence.Row;
import dev.twinlane.evidence.Span;
import dev.twinlane.evidence.VenueOrders;
import dev.twinlane.evidence.VenueOrders.History;
import dev.twinlane.evidence.VenueOrders.State;
import dev.twinlane.evidence.Words;
import dev.twinlane.wire.Order;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/** P1's rules for cancels and replaces at a FIX venue, by that venue's record of each order. */
public final class Amendments {
  /** The gateway repeats a cancel that the venue refused after this time, and then doubles it. */
  private static final long FIRST_RETRY_NS = 500_000_000;

  private static final int MOST_DOUBLINGS = 4;

  /** It rejects a change that holds up others for this long, or for half of one's age limit. */
  private static final long STUCK_NS = 200_000_000;

  private record Taken(long timeNs, long quantity, boolean accepted, int venue) {}

  /** A strategy's requests keep their order only within one venue. */
  private record Track(int strategy, int venue) {}

  private final Replayed log;
  private final VenueOrders orders;
  private final Listings listings;
  private final Reactions reactions;
  private final Map<Integer, Taken> takenByIntent = new HashMap<>();
  private final Map<History, NavigableSet<Long>> replacedNs = new HashMap<>();

  /** By symbol, since the record does not say which order the gateway's own is for. */
  private final Map<String, NavigableSet<Long>> refusedCancelsNs = new HashMap<>();

  public Amendments(Replayed log, VenueOrders orders, Listings listings, Reactions reactions) {
    this.listings = listings;
    this.log = log;
    this.orders = orders;
    this.reactions = reactions;
  }

  void onTaken(Arrival.OfOrder order, Replayed.Intent intent) {
    Arrival at = order.at();
    boolean accepted = at.result().equals(Words.ACCEPTED);
    takenByIntent.put(
        intent.index(),
        new Taken(at.timeNs(), at.row().number("quantity"), accepted, listings.venueOf(order)));
    History changed = orders.changedBy(intent);
    if (changed != null && accepted) {
      replacedNs.computeIfAbsent(changed, any -> new TreeSet<>()).add(at.timeNs());
    }
    onRequest(at.row());
  }

  void onRequest(Row row) {
    if (row.text("result").equals(Words.REJECTED) && row.text("kind").equals(Words.CANCEL)) {
      refusals(row.text("symbol")).add(row.number("time_ns"));
    }
  }

  /** Tells of each breach, and returns how many changes the evidence names no order for. */
  long judge(BiConsumer<Replayed.Intent, String> breaches) {
    long unjudged = 0;
    Map<Track, Long> nextTakenNs = new HashMap<>();
    for (int index = log.intents.size() - 1; index >= 0; index--) {
      Replayed.Intent intent = log.intents.get(index);
      Taken taken = takenByIntent.get(index);
      History order = orders.changedBy(intent);
      int strategy = intent.strategy().index();
      String breach = "";
      if (order == null) {
        unjudged += intent.kind().equals(Words.NEW) ? 0 : 1;
      } else if (taken != null) {
        breach = intent.kind().equals(Words.CANCEL) ? "" : ofReplace(intent, taken, order);
      } else if (intent.outcome().equals(Words.REJECTED)) {
        // The gateway rejected the change before it sent the track's next request.
        Track track = new Track(strategy, listings.venueOf(order.symbol()));
        breach = ofRejected(intent, order, nextTakenNs.getOrDefault(track, reactions.closeNs()));
      }
      if (!breach.isEmpty()) {
        breaches.accept(intent, breach);
      }
      if (taken != null) {
        nextTakenNs.put(new Track(strategy, taken.venue), taken.timeNs);
      }
    }
    return unjudged;
  }

  private String ofRejected(Replayed.Intent change, History order, long rejectedNs) {
    if (rejectedNs >= order.endedNs()) {
      return "";
    }
    return change.kind().equals(Words.CANCEL)
        ? ofRejectedCancel(order, rejectedNs)
        : ofRejectedReplace(change, rejectedNs);
  }

  /** The gateway's own cancel must come, and again while the venue refuses it. */
  private String ofRejectedCancel(History order, long rejectedNs) {
    NavigableSet<Long> refusals =
        refusals(order.symbol()).subSet(order.states.get(0).timeNs(), true, order.endedNs(), false);
    for (Long sinceNs = rejectedNs; sinceNs != null; sinceNs = refusals.higher(sinceNs)) {
      long fromNs = sinceNs;
      long refused = refusals.stream().filter(timeNs -> timeNs <= fromNs).count();
      long pauseNs = refused == 0 ? 0 : FIRST_RETRY_NS << Math.min(refused - 1, MOST_DOUBLINGS);
      Long nextNs = refusals.higher(sinceNs);
      if (reactions.isLate(sinceNs, pauseNs, nextNs == null ? order.endedNs() : nextNs)) {
        return "was a cancel that the gateway rejected, and did not make up for in time";
      }
    }
    return "";
  }

  private String ofRejectedReplace(Replayed.Intent intent, long rejectedNs) {
    long stuckNs = Math.min(STUCK_NS, intent.maxAgeNs() / 2) - Holds.ALLOWANCE_NS;
    boolean stuck =
        intent.maxAgeNs() != Order.NEVER_EXPIRES
            && (rejectedNs - intent.causeTimeNs() >= stuckNs
                || reactions.mayHaveLostALogin(
                    new Span(intent.causeTimeNs() - STUCK_NS, rejectedNs)));
    return stuck || rejectedNs == reactions.closeNs()
        ? ""
        : "was rejected unsent, while its order rested";
  }

  /** Its total is what is to rest, and what had filled as far as the gateway can have known. */
  private String ofReplace(Replayed.Intent intent, Taken taken, History order) {
    if (!taken.accepted) {
      return "";
    }
    List<State> earlier = statesBefore(taken, order);
    long excess = taken.quantity - intent.quantity();
    long counted = excess + (earlier.isEmpty() ? 0 : earlier.get(earlier.size() - 1).filled());
    // The venue rests nothing for any total up to what has filled.
    int last = earlier.size() - 1;
    while (last >= 0
        && (taken.quantity == 0
            ? earlier.get(last).filled() > counted
            : earlier.get(last).filled() != counted)) {
      last--;
    }
    if (last < 0
        || (last + 1 < earlier.size()
            && reactions.isLate(earlier.get(last + 1).timeNs(), 0, intent.causeTimeNs()))) {
      return "counted " + counted + " shares as filled, which its order did not have then";
    }
    return excess > 0 && reactions.isLate(taken.timeNs, 0, trimmedNs(order, taken.timeNs, excess))
        ? "left " + excess + " shares too many resting, and they were not taken off in time"
        : "";
  }

  /** A venue gives one time to all that it reads together, so its record's order must decide. */
  private static List<State> statesBefore(Taken replace, History order) {
    List<State> states = order.states;
    int older = (int) states.stream().filter(state -> state.timeNs() < replace.timeNs).count();
    for (int i = Math.max(1, older);
        i < states.size() && states.get(i).timeNs() == replace.timeNs;
        i++) {
      State state = states.get(i);
      if (state.bought() == states.get(i - 1).bought() && state.leaves() == replace.quantity) {
        return states.subList(0, i);
      }
    }
    return states.subList(0, older);
  }

  /** Returns when requests had taken an excess off, or the order ended. A fill takes none off. */
  private long trimmedNs(History order, long sinceNs, long excess) {
    Long anewNs = replacedNs.getOrDefault(order, Collections.emptyNavigableSet()).higher(sinceNs);
    long latestNs = anewNs == null ? Fault.NEVER : anewNs;
    long left = excess;
    for (State state : order.states) {
      left -= state.timeNs() > sinceNs ? state.cut() : 0;
      if (left <= 0 || (state.timeNs() >= sinceNs && state.leaves() == 0)) {
        return Math.min(state.timeNs(), latestNs);
      }
    }
    return latestNs;
  }

  private NavigableSet<Long> refusals(String symbol) {
    return refusedCancelsNs.computeIfAbsent(symbol, any -> new TreeSet<>());
  }
}
