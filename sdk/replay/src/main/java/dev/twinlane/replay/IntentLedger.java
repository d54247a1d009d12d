package dev.twinlane.replay;

import dev.twinlane.io.MalformedException;
import dev.twinlane.output.Spelling;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One strategy's replayed intents, from when each is saved until its row can be written. */
public final class IntentLedger {
  /** A saved intent and what became of it. */
  public static final class Line {
    public final Order order = new Order();
    private Report.@Nullable Type outcome;
    private @Nullable Line firstOfGroup;

    /** Returns its outcome as a table spells it. */
    public String outcome() {
      return outcome == null ? "none" : Spelling.of(outcome);
    }

    private boolean taken() {
      return outcome == Report.Type.ACCEPTED || outcome == Report.Type.REJECTED;
    }

    /** A linked intent expires with the first of its group, and never once that was taken. */
    public long maxAgeNs() {
      if (firstOfGroup == null) {
        return order.maxAgeNs;
      }
      return firstOfGroup.taken() ? Order.NEVER_EXPIRES : firstOfGroup.order.maxAgeNs;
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
        line != null && line.outcome == null, "an outcome has no intent awaiting it");
    Objects.requireNonNull(line).outcome = outcome;
  }

  /** Hands over lines in log order, up to the first with no outcome unless the log has ended. */
  public void drain(boolean logEnded, Consumer<Line> consumer) {
    for (Iterator<Line> lines = unwritten.values().iterator(); lines.hasNext(); ) {
      Line line = lines.next();
      if (!logEnded && line.outcome == null) {
        return;
      }
      consumer.accept(line);
      lines.remove();
    }
  }
}
