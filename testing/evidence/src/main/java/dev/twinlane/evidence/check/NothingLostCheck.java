package dev.twinlane.evidence.check;

import dev.twinlane.evidence.Arrival;
import dev.twinlane.evidence.Replayed;
import dev.twinlane.evidence.Row;
import dev.twinlane.evidence.Table;
import dev.twinlane.evidence.Words;
import dev.twinlane.output.Spelling;
import dev.twinlane.wire.Order;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** P1: the log's intents and the exchange's orders tell the same story. */
public final class NothingLostCheck extends Check {
  private final Replayed log;
  private final boolean fix;
  private final Amendments amendments;
  private final BitSet taken = new BitSet();

  /** By strategy and index, how long each cancelled intent with no age limit had to last. */
  private final Map<Integer, TreeMap<Integer, Long>> lasting = new HashMap<>();

  public NothingLostCheck(Replayed log, boolean fix, Amendments amendments) {
    super(Promise.P1);
    this.fix = fix;
    this.amendments = amendments;
    this.log = log;
    for (Replayed.Intent intent : log.intents) {
      if (intent.maxAgeNs() == Order.NEVER_EXPIRES
          && intent.outcome().equals(Words.CANCELLED_UNSENT)) {
        lasting
            .computeIfAbsent(intent.strategy().index(), index -> new TreeMap<>())
            .put(intent.index(), lastsUntilNs(intent));
      }
    }
  }

  /** An intent with no age limit lasts until its day ends, or a halt catches it. */
  private long lastsUntilNs(Replayed.Intent intent) {
    return Math.min(log.halts.catchesNs(intent), log.days.endNs(intent.causeTimeNs()));
  }

  @Override
  public void onOrder(Arrival.OfOrder order) {
    Arrival at = order.at();
    Replayed.Intent intent = order.intent();
    if (intent == null) {
      breach(at, "sent an order that the log never saved");
      return;
    }
    if (intent.terms() != Replayed.terms(at.row()) || !hasItsQuantityAndPrice(at, intent)) {
      breach(at, "sent other terms than the log saved at " + intent.place());
    } else if (order.taken() && !at.result().equals(intent.outcome())) {
      breach(
          at,
          "had an order "
              + at.result()
              + ", but "
              + intent.place()
              + " has the outcome "
              + intent.outcome());
    }
    if (order.taken()) {
      taken.set(intent.index());
      checkPassedOver(at, intent);
      if (fix) {
        amendments.onTaken(order, intent);
      }
    }
  }

  @Override
  public void onGatewaysOwn(Row request) {
    amendments.onRequest(request);
  }

  /** In FIX, a cancel has neither. A replace names a total, which {@link Amendments} judges. */
  private boolean hasItsQuantityAndPrice(Arrival at, Replayed.Intent intent) {
    boolean priced = at.row().number("price") == intent.price();
    if (fix && !intent.kind().equals(Words.NEW)) {
      return priced || intent.kind().equals(Words.CANCEL);
    }
    return priced && at.row().number("quantity") == intent.quantity();
  }

  /** The gateway itself rejects some changes, which {@link Amendments} judges. */
  private boolean mayBeRejectedUnsent(Replayed.Intent intent) {
    return fix && intent.outcome().equals(Words.REJECTED) && !intent.kind().equals(Words.NEW);
  }

  /** Orders go in log order, so one that overtakes an intent shows that it was given up by then. */
  private void checkPassedOver(Arrival at, Replayed.Intent intent) {
    TreeMap<Integer, Long> ends = lasting.get(intent.strategy().index());
    Map.Entry<Integer, Long> passed = ends == null ? null : ends.lowerEntry(intent.index());
    if (passed != null && passed.getValue() != Long.MAX_VALUE && at.timeNs() < passed.getValue()) {
      breach(log.intents.get(passed.getKey()), "lasts all day, yet was cancelled unsent within it");
    }
  }

  @Override
  String conclude() {
    long cancelled = 0;
    long rejectedUnsent = 0;
    for (Replayed.Intent intent : log.intents) {
      if (intent.outcome().equals(Words.CANCELLED_UNSENT)) {
        cancelled++;
        if (intent.maxAgeNs() == Order.NEVER_EXPIRES && lastsUntilNs(intent) == Long.MAX_VALUE) {
          breach(
              intent,
              "never expires, yet was cancelled unsent with no later halt in " + Table.HALTS.file);
        }
      } else if (!taken.get(intent.index()) && mayBeRejectedUnsent(intent)) {
        rejectedUnsent++;
      } else if (!taken.get(intent.index())) {
        breach(
            intent,
            intent.outcome().equals(Words.NONE)
                ? "was neither sent nor cancelled"
                : "is logged as " + intent.outcome() + ", but the exchange never took it");
      }
    }
    long unjudged = fix ? amendments.judge(this::breach) : 0;
    return "Of "
        + Spelling.count(log.intents.size())
        + " saved intents, the exchange took "
        + Spelling.count(taken.cardinality())
        + " with the same terms and outcome, and "
        + Spelling.count(cancelled)
        + " expired unsent"
        + (fix ? "; the gateway rejected " + Spelling.count(rejectedUnsent) : "")
        + (unjudged == 0
            ? ""
            : "; %s names no order for %s changes, which are not judged"
                .formatted(Table.ROOTS.file, Spelling.count(unjudged)));
  }

  private void breach(Replayed.Intent intent, String what) {
    breach(intent.place(), "an intent of " + intent.strategy().name() + " " + what);
  }
}
