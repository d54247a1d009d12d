package dev.twinlane.evidence.replay;

import dev.twinlane.evidence.Words;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One strategy's replayed intents, from when each is saved until its row can be written. */
final class IntentLedger {
  /** A saved intent and what became of it. */
  static final class Line {
    final Order order = new Order();
    String outcome = Words.NONE;
    private @Nullable Line firstOfGroup;

    /** A linked intent expires with the first of its group, and never once that was taken. */
    long maxAgeNs() {
      if (firstOfGroup == null) {
        return order.maxAgeNs;
      }
      return Words.taken(firstOfGroup.outcome) ? Order.NEVER_EXPIRES : firstOfGroup.order.maxAgeNs;
    }
  }

  private final Map<Long, Line> unwritten = new LinkedHashMap<>();
  private @Nullable Line lastUnlinked;

  void onIntent(Order order) {
    Line line = new Line();
    line.order.copyFrom(order);
    if (order.linked) {
      line.firstOfGroup = lastUnlinked;
    } else {
      lastUnlinked = line;
    }
    unwritten.put(order.id, line);
  }

  void onOutcome(long id, Report.Type outcome) {
    Line line = unwritten.get(id);
    MalformedException.check(
        line != null && line.outcome.equals(Words.NONE), "an outcome has no intent awaiting it");
    Objects.requireNonNull(line).outcome = Words.of(outcome);
  }

  /** Hands over lines in log order, up to the first with no outcome unless the log has ended. */
  void drain(boolean logEnded, Consumer<Line> consumer) {
    for (Iterator<Line> lines = unwritten.values().iterator(); lines.hasNext(); ) {
      Line line = lines.next();
      if (!logEnded && line.outcome.equals(Words.NONE)) {
        return;
      }
      consumer.accept(line);
      lines.remove();
    }
  }
}
