package dev.twinlane.engine.orders;

import dev.twinlane.engine.Ledger;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.ReplicaFields;
import dev.twinlane.wire.LimitEntry;
import dev.twinlane.wire.Measures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongLongConsumer;

/**
 * Makes a replica's reports of what it uses and wants of its groups' limits, and says when one
 * should not wait for the next checkpoint. What it remembers only advises the allotter, so it is no
 * part of the replica's state.
 */
public final class UsageReporter {
  private static final long LEAST_GAP_NS = 20_000_000;

  /**
   * A report walks every measure, and can move the shares that ask for the next. So for each so
   * many measures a strategy waits one more gap to ask for room, and it answers new shares only at
   * a checkpoint.
   */
  private static final int MEASURES_A_GAP = 200;

  /** A strategy that tries again this much later still finds the room that it lacked. */
  private static final long WANTED_FOR_NS = 120_000_000_000L;

  /** So many fit in an entry. Smaller ones count at the replica's own prices. */
  private static final int MOST_POSITIONS = 8192;

  private final Ledger ledger;
  private final PotentialExposure potential;

  /** By measure, the level of the last order that was denied, and when a report first said so. */
  private final Long2LongHashMap wanted = new Long2LongHashMap(-1);

  private final Long2LongHashMap wantedSinceNs = new Long2LongHashMap(-1);

  /** By measure, the level at which half of the room at the last report is gone. */
  private final Long2LongHashMap halfway = new Long2LongHashMap(-1);

  /** By measure, the levels of the present request that are within their shares. */
  private final Long2LongHashMap fitted = new Long2LongHashMap(Long.MIN_VALUE);

  private final LongLongConsumer fulfil =
      (measure, level) -> {
        if (level >= wanted.get(measure)) {
          wanted.remove(measure);
        }
      };

  private final LongLongConsumer keep =
      (measure, level) -> {
        if (level > 0) {
          wanted.put(measure, level);
          wantedSinceNs.remove(measure);
        }
      };

  private boolean runsShort;
  private boolean reportDue;
  private long urgedNs;
  private int moreGaps;

  public UsageReporter(Ledger ledger) {
    this.ledger = ledger;
    potential = new PotentialExposure(ledger);
  }

  /** Notes an order that would take a measure to a level. */
  void onAttempt(int measure, long level, long share) {
    if (level > share) {
      runsShort |= wanted.put(measure, level) <= share;
      wantedSinceNs.remove(measure);
    } else {
      runsShort |= level > halfway.get(measure);
      fitted.put(measure, level);
    }
  }

  /**
   * Ends the attempts of one request. One that another measure denied still wants those that it
   * fitted, or it would get them in turns and never together.
   */
  void onVerdict(boolean passes) {
    if (!fitted.isEmpty()) {
      fitted.forEachLong(passes ? fulfil : keep);
      fitted.clear();
    }
  }

  /** Returns whether the last attempts have made a report due. */
  boolean urges(long nowNs) {
    if (!runsShort || nowNs - urgedNs < LEAST_GAP_NS * (1 + moreGaps)) {
      return false;
    }
    urgedNs = nowNs;
    reportDue = true;
    return true;
  }

  public void onSharesChanged() {
    reportDue |= moreGaps == 0;
  }

  public boolean isReportDue() {
    return reportDue;
  }

  /** Returns the report of a replica that stands between two entries, if it is under any limit. */
  public Optional<LimitEntry.Usage> report(Replica replica) {
    reportDue = false;
    runsShort = false;
    if (!ledger.shares.isLimited()) {
      return Optional.empty();
    }
    potential.sumAll();
    Map<Integer, Long> used = new TreeMap<>();
    Map<Integer, Long> wishes = new TreeMap<>();
    PotentialExposure.MEASURES.forEach(measure -> note(used, measure));
    List<Integer> measures = ledger.shares.measures();
    moreGaps = measures.size() / MEASURES_A_GAP;
    for (int measure : measures) {
      long level = note(used, measure);
      halfway.put(measure, level + (ledger.shares.of(measure) - level) / 2);
      if (wanted.containsKey(measure)
          && replica.timeNs() - wantedSinceNs.computeIfAbsent(measure, any -> replica.timeNs())
              < WANTED_FOR_NS) {
        wishes.put(measure, wanted.get(measure));
      }
    }
    return Optional.of(
        new LimitEntry.Usage(
            replica.strategy(),
            replica.position(),
            used,
            wishes,
            (int) ledger.fields.get(ReplicaFields.Field.DAY),
            (long) Valuation.of(replica).dayPnl(),
            ledger.fields.get(ReplicaFields.Field.RULES) >= LimitEntry.TALLIES_SINCE
                ? positions()
                : List.of()));
  }

  /** Returns a measure's level, and adds it unless it is 0, as most of a wide strategy's are. */
  private long note(Map<Integer, Long> used, int measure) {
    long level = level(measure);
    if (level != 0) {
      used.put(measure, level);
    }
    return level;
  }

  private List<LimitEntry.Position> positions() {
    List<LimitEntry.Position> all = new ArrayList<>();
    for (int symbol = 0; symbol < ledger.subscription.symbolCount(); symbol++) {
      if (ledger.positions.held(symbol) != 0) {
        all.add(
            new LimitEntry.Position(
                ledger.subscription.symbolId(symbol),
                ledger.positions.held(symbol),
                ledger.prices.soundLast(symbol),
                ledger.subscription.values.stepWorth(symbol)));
      }
    }
    if (all.size() <= MOST_POSITIONS) {
      return all;
    }
    all.sort(
        Comparator.comparingDouble(
            one -> -Math.abs(one.stepWorth() * (double) one.shares() * (double) one.mark())));
    return all.subList(0, MOST_POSITIONS);
  }

  private long level(int measure) {
    return Math.max(
        0,
        Measures.isPosition(measure)
            ? potential.shares(
                ledger.subscription.symbol(Measures.symbolId(measure)), Measures.side(measure))
            : (long) potential.values[PotentialExposure.index(measure)]);
  }
}
