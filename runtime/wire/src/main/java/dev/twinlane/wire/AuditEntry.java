package dev.twinlane.wire;

import static dev.twinlane.wire.Handling.Origin.OPERATOR;
import static dev.twinlane.wire.Handling.Origin.WORKER;
import static dev.twinlane.wire.Handling.Replicas.NONE;
import static dev.twinlane.wire.Handling.Replicas.ONE;

import dev.twinlane.api.Side;
import dev.twinlane.io.Site;
import dev.twinlane.io.Tag;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Entries that change no state. They are logged so that both sites' audit trails keep them. */
public sealed interface AuditEntry extends Entry {
  /**
   * An operator vouched for a node's disk. No lane may have had a leader then, so it comes later.
   */
  @Tag(74)
  @Handling(from = OPERATOR, replicas = NONE, laneState = false, audited = true)
  record Vouched(String node, boolean moved, String operator, long timeNs) implements AuditEntry {}

  /**
   * Why the risk limits denied a strategy's orders, as one replica has counted since it was loaded.
   * Each entry takes in the earlier ones of that replica, so one that is lost leaves no gap.
   *
   * @param before how many had been denied until then
   * @param counts of those since, by cause
   * @param timeNs the log time up to which it has counted
   */
  @Tag(75)
  @Handling(from = WORKER, replicas = NONE, laneState = false, audited = true)
  record Denied(int strategy, Site site, long before, Map<String, Long> counts, long timeNs)
      implements AuditEntry {}

  /**
   * At a position, a strategy was a runaway, faulted or contradicted, or no longer so. A restore
   * cannot replay the log to find that out.
   */
  @Tag(86)
  @Handling(from = WORKER, replicas = NONE, laneState = false, audited = true)
  record Stopped(int strategy, long position, boolean on) implements AuditEntry {}

  /**
   * Positions moved by shares that no fill accounts for. Only a replica knows how an entry came
   * out, so workers propose these one at a time, until their replicas find each in the log. A new
   * leader may log one again.
   *
   * @param position that of the entry which moved them
   * @param part counts those of one position, from 0
   */
  @Tag(114)
  @Handling(from = WORKER, replicas = ONE, laneState = false, audited = true)
  record Rebooked(int strategy, long position, int part, long timeNs, Kind kind, List<Line> lines)
      implements AuditEntry, Addressed {
    /** The cluster version that brought it. */
    public static final int SINCE = 5;

    /** It is stored by its place, so a new constant goes last. */
    public enum Kind {
      ADJUST,
      /** Start-of-day positions were given, with a deployment or later. */
      SET,
      SPLIT,
      /** A trade of an order from before a split was booked in new shares. */
      CONVERSION
    }

    /**
     * So many {@code shares} were added, which left {@code held}. The price is 0 if there is none.
     */
    public record Line(int symbol, long shares, long held, long price) {}

    /** Returns whether it comes after another of its strategy's, or after none. */
    public boolean isAfter(@Nullable Rebooked other) {
      return other == null
          || position > other.position
          || (position == other.position && part > other.part);
    }
  }

  /**
   * An intent that only a retired strategy's standby had saved was cancelled unsent. The emitter
   * may have used its ID for another.
   */
  @Tag(87)
  @Handling(from = WORKER, replicas = NONE, laneState = false, audited = true)
  record Dropped(
      int strategy, long id, Order.Kind kind, int symbol, Side side, long quantity, long price)
      implements AuditEntry {
    public static Dropped of(Order order) {
      return new Dropped(
          order.strategy,
          order.id,
          order.kind,
          order.symbol,
          order.side,
          order.quantity,
          order.price);
    }
  }
}
