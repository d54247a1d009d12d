package dev.twinlane.evidence.check;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.twinlane.evidence.Arrival;
import dev.twinlane.evidence.Fault;
import dev.twinlane.evidence.Latencies;
import dev.twinlane.evidence.MajorityReach;
import dev.twinlane.evidence.Words;
import dev.twinlane.output.Spelling;
import dev.twinlane.wire.Order;
import java.util.List;

/**
 * A halt stops the workers that it reaches, and all others once the cluster is whole. Only cancels
 * pass. The time that it took is a figure; the verdict allows for a busy machine.
 */
public final class HaltCheck extends Check {
  private static final long STOP_WITHIN_NS = 1_000_000_000L;

  /** What a mended cluster gets to elect leaders and log the halt, or a lifting to take effect. */
  private static final long SPREAD_WITHIN_NS = 3_000_000_000L;

  private final List<Fault> faults;
  private final List<Watch> watches;

  private static final class Watch {
    final Fault halt;
    final long wholeNs;
    long before;
    long after;
    long stopNs;

    Watch(Fault halt, long wholeNs) {
      this.halt = halt;
      this.wholeNs = wholeNs;
    }
  }

  public HaltCheck(List<Fault> faults, MajorityReach reach) {
    super(Promise.HALT);
    this.faults = faults;
    watches =
        faults.stream()
            .filter(Fault::halts)
            .map(halt -> new Watch(halt, reach.wholeFromNs(halt.startNs())))
            .toList();
  }

  public boolean applies() {
    return !watches.isEmpty();
  }

  @Override
  public void onOrder(Arrival.OfOrder order) {
    if (applies() && !order.at().row().text("kind").equals(Spelling.of(Order.Kind.CANCEL))) {
      watches.forEach(watch -> check(watch, order));
    }
  }

  private void check(Watch watch, Arrival.OfOrder order) {
    Fault halt = watch.halt;
    Arrival at = order.at();
    String worker = at.sender().name();
    boolean reached =
        halt.hits(worker)
            && faults.stream().noneMatch(f -> f.stops(worker) && f.activeAt(halt.startNs()));
    long afterNs = order.sentNs() - halt.startNs();
    if (afterNs < 0) {
      watch.before += reached && -afterNs < STOP_WITHIN_NS ? 1 : 0;
      return;
    }
    boolean lifted = at.timeNs() >= halt.endNs();
    long sinceNs = Math.min(order.sentNs(), halt.endNs());
    boolean bound =
        (reached && sinceNs - halt.startNs() > STOP_WITHIN_NS)
            || sinceNs - SPREAD_WITHIN_NS > watch.wholeNs;
    if (reached && !lifted) {
      watch.stopNs = Math.max(watch.stopNs, afterNs);
    }
    if (bound && !lifted) {
      breach(at, "sent an order from " + worker + " " + Words.millis(afterNs) + " into a halt");
    } else if (bound && at.row().number("cause_time_ns") < halt.startNs()) {
      breach(at, "sent an order that a halt had held back");
    }
    watch.after += lifted ? 1 : 0;
  }

  public void writeTo(ObjectNode figures) {
    ArrayNode halts = figures.putArray("halts");
    for (Watch watch : watches) {
      halts
          .addObject()
          .put("target", watch.halt.target())
          .put("orders_in_second_before", watch.before)
          .put("time_to_stop_us", Latencies.toMicros(watch.stopNs))
          .put("orders_after_lifting", watch.after);
    }
  }

  @Override
  String conclude() {
    long slowestNs = watches.stream().mapToLong(watch -> watch.stopNs).max().orElse(0);
    return "Across "
        + Spelling.count(watches.size())
        + " halts, the last order from a worker that was reached arrived "
        + Words.millis(slowestNs)
        + " after the command";
  }
}
