package dev.twinlane.trail;

import dev.twinlane.io.Site;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.ManualEntry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One strategy's deployments, grants and manual requests over time. Entries may come in any order,
 * and repeat.
 */
public final class StrategyHistory {

  /**
   * What a strategy was from a position on. It leaves out the symbols and parameters, which can be
   * large.
   *
   * @param number the change that made it so, or 0 for the deployment
   */
  public record Version(
      long position,
      long timeNs,
      long number,
      String operator,
      String name,
      String jarHash,
      long outboxIntents) {
    /** Returns the version that an entry starts, or null. */
    static @Nullable Version of(long position, long timeNs, Entry entry) {
      Deployment made = deploymentOf(entry);
      if (made == null) {
        return null;
      }
      long number = entry instanceof Entry.Change change ? change.number() : 0;
      String operator =
          entry instanceof Entry.Change change
              ? change.operator()
              : ((Entry.Deploy) entry).operator();
      return new Version(
          position,
          timeNs,
          number,
          operator,
          made.name(),
          made.jarHash(),
          made.limits().outboxIntents());
    }
  }

  /** A right to emit. */
  public record Grant(long epoch, long timeNs, Site site) {}

  private final NavigableMap<Long, Version> versions = new TreeMap<>();
  private final NavigableMap<Long, Grant> grants = new TreeMap<>();
  private final Map<Long, ManualEntry.Request> requests = new HashMap<>();
  private final NavigableSet<Long> flattens = new TreeSet<>();
  private int drawnSeries = OrderIds.UNKNOWN_SERIES;

  /** Returns the strategy in whose register an entry belongs, or -1. */
  public static int strategyOf(Entry entry) {
    if (entry instanceof Entry.Deploy deploy) {
      return deploy.deployment().strategy();
    } else if (entry instanceof Entry.Change change) {
      return change.deployment().strategy();
    } else if (entry instanceof ManualEntry manual) {
      return manual.strategy();
    }
    return entry instanceof Entry.Grant grant ? grant.strategy() : -1;
  }

  /** Returns the deployment of the version that an entry starts, or null. */
  public static @Nullable Deployment deploymentOf(Entry entry) {
    if (entry instanceof Entry.Change next
        && next.action() != Entry.Change.Action.PAUSE
        && next.action() != Entry.Change.Action.CANCEL_ORDERS) {
      return next.deployment();
    }
    return entry instanceof Entry.Deploy first ? first.deployment() : null;
  }

  /** Returns what its order IDs start with, which is unknown if no version is. */
  public int series(int clusterId) {
    return OrderIds.series(clusterId, drawnSeries);
  }

  public void add(long position, long timeNs, Entry entry) {
    Deployment made = deploymentOf(entry);
    drawnSeries = made == null ? drawnSeries : made.series();
    Version version = Version.of(position, timeNs, entry);
    if (version != null) {
      versions.put(position, version);
    } else if (entry instanceof Entry.Grant grant) {
      grants.put(position, new Grant(position, timeNs, grant.site()));
    } else if (entry instanceof ManualEntry manual) {
      requests.put(position, manual.request());
      if (manual instanceof ManualEntry.Flatten) {
        flattens.add(position);
      }
    }
  }

  /**
   * Returns the request behind a manual intent, or null. One that no request made at once comes
   * from the latest flatten, or else it cancels a manual order in that order's name.
   */
  public ManualEntry.@Nullable Request requestOf(Order intent) {
    if (intent.cause != Order.Cause.MANUAL) {
      return null;
    }
    long position = OrderIds.position(intent.id);
    long root = OrderIds.position(intent.rootId);
    long flatten = Objects.requireNonNullElse(flattens.floor(position), 0L);
    boolean ofRoot = root > flatten && requests.containsKey(root);
    return requests.get(requests.containsKey(position) ? position : ofRoot ? root : flatten);
  }

  /** Returns the manual request that was logged at a position, or null. */
  public ManualEntry.@Nullable Request requestAt(long position) {
    return requests.get(position);
  }

  /** Returns the last version that was logged up to a position, which may have failed. */
  public @Nullable Version versionAt(long position) {
    Map.Entry<Long, Version> found = versions.floorEntry(position);
    return found == null ? null : found.getValue();
  }

  /** Returns the version that was in force when an intent was made, or null if that is unknown. */
  public @Nullable Version versionOf(Order intent) {
    Version version = versionAt(OrderIds.position(intent.id));
    for (int i = 0; i < intent.failedChanges && version != null; i++) {
      version = versionAt(version.position() - 1);
    }
    return intent.failedChanges == Order.MANY_FAILED_CHANGES ? null : version;
  }

  /** Returns its name, which never changes, or its number if no version is known. */
  public String name(int strategy) {
    return versions.isEmpty() ? "strategy " + strategy : versions.firstEntry().getValue().name();
  }

  public @Nullable Grant grant(long epoch) {
    return grants.get(epoch);
  }

  /** Returns whether a report is a cancellation that a later grant got into the log ahead of. */
  public boolean isVoid(long position, Report report) {
    Long later = grants.higherKey(report.epoch);
    return report.type == Report.Type.CANCELLED_UNSENT && later != null && later < position;
  }
}
