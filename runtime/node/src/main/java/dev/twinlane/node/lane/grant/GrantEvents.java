package dev.twinlane.node.lane.grant;

import dev.twinlane.io.About;
import dev.twinlane.io.Event;
import dev.twinlane.io.MoveReason;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.lane.state.GrantState;
import dev.twinlane.node.lane.state.StrategyRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;

/**
 * Tells the operator why strategies stopped trading, were recalled and granted, and when they
 * traded again. It only counts while the {@link Granter} decides, and speaks a moment later: one
 * line for all the strategies of a site that shared a fate.
 */
public final class GrantEvents {
  static final long GATHER_NS = 200_000_000;

  private static final int NAMES_SHOWN = 3;

  /** Where the lines go. */
  public interface Output {
    void event(Event.Kind kind, About about, long atNs, String text);
  }

  /** A strategy that is between two stretches of trading. */
  private static final class Interval {
    MoveReason why = MoveReason.NONE;
    long sinceNs;
  }

  private final Output output;
  private final Int2ObjectHashMap<Interval> intervals = new Int2ObjectHashMap<>();
  private final List<Group> groups = new ArrayList<>();

  public GrantEvents(Output output) {
    this.output = output;
  }

  void onRecall(StrategyRecord strategy, MoveReason why, long nowNs) {
    Interval interval = new Interval();
    interval.why = why;
    intervals.put(strategy.number(), interval);
    group(Event.Kind.RECALL, why, strategy.right.site(), nowNs).add(strategy, 0);
  }

  /**
   * Nobody may emit for a strategy. This may be repeated until somebody does.
   *
   * @param heardNs when its holder was last heard of
   */
  void onFree(StrategyRecord strategy, boolean suspended, long heardNs, long nowNs) {
    Interval interval = intervals.get(strategy.number());
    if (interval == null) {
      interval = new Interval();
      intervals.put(strategy.number(), interval);
    }
    GrantState right = strategy.right;
    if (interval.sinceNs != 0) {
      return;
    }
    interval.sinceNs = right.holder() == 0 ? nowNs : heardNs;
    if (right.epoch() == 0) {
      interval.why = MoveReason.NEW;
    } else if (suspended || right.holder() != 0 || interval.why == MoveReason.NONE) {
      MoveReason lapse = right.recalled() ? MoveReason.RECALL_IGNORED : MoveReason.LEASE_RAN_OUT;
      MoveReason why =
          suspended ? MoveReason.SUSPENDED : right.holder() == 0 ? MoveReason.RELEASED : lapse;
      boolean recallStands = why == MoveReason.RECALL_IGNORED && interval.why != MoveReason.NONE;
      interval.why = recallStands ? interval.why : why;
      group(Event.Kind.PAUSE, why, right.site(), nowNs).add(strategy, 0);
    }
  }

  /** A free strategy is granted to a site. Returns why it was free. */
  MoveReason onGrant(StrategyRecord strategy, Site site, long nowNs) {
    Interval interval = intervals.get(strategy.number());
    MoveReason why = interval == null ? MoveReason.NONE : interval.why;
    group(Event.Kind.GRANT, why, site, nowNs).add(strategy, 0);
    return why;
  }

  /** A strategy's holder has a lease that runs. This is called in every round, so it is cheap. */
  void onHeld(StrategyRecord strategy, long nowNs) {
    if (!intervals.isEmpty() && strategy.right.fenced() && !strategy.right.recalled()) {
      Interval interval = intervals.remove(strategy.number());
      if (interval != null) {
        MoveReason why = interval.why == MoveReason.NEW ? MoveReason.NEW : MoveReason.NONE;
        long pauseNs = interval.sinceNs == 0 ? 0 : nowNs - interval.sinceNs;
        group(Event.Kind.RESUME, why, strategy.right.site(), nowNs).add(strategy, pauseNs);
      }
    }
  }

  public void poll(long nowNs) {
    if (!groups.isEmpty() && nowNs - groups.get(0).firstNs >= GATHER_NS) {
      tell();
    }
  }

  /** Says all that has gathered. */
  public void tell() {
    for (Group group : groups) {
      output.event(group.kind, About.numbered(group.numbers), group.firstNs, group.text());
    }
    groups.clear();
  }

  private Group group(Event.Kind kind, MoveReason why, Site site, long nowNs) {
    for (int i = 0; i < groups.size(); i++) {
      Group group = groups.get(i);
      if (group.kind == kind && group.why == why && group.site == site) {
        return group;
      }
    }
    Group group = new Group(kind, why, site, nowNs);
    groups.add(group);
    return group;
  }

  /** Strategies that shared a fate. */
  private static final class Group {
    final Event.Kind kind;
    final MoveReason why;
    final Site site;
    final long firstNs;
    private final List<String> names = new ArrayList<>(NAMES_SHOWN);
    private final BitSet workers = new BitSet();
    private final IntArrayList numbers = new IntArrayList();
    private long longestPauseNs;

    Group(Event.Kind kind, MoveReason why, Site site, long firstNs) {
      this.kind = kind;
      this.why = why;
      this.site = site;
      this.firstNs = firstNs;
    }

    void add(StrategyRecord strategy, long pauseNs) {
      numbers.addInt(strategy.number());
      if (names.size() < NAMES_SHOWN) {
        names.add(strategy.deployment.name());
      }
      workers.set(strategy.worker());
      longestPauseNs = Math.max(longestPauseNs, pauseNs);
    }

    String text() {
      String who = String.join(", ", names);
      if (numbers.size() > NAMES_SHOWN) {
        who = numbers.size() + " strategies (" + who + ", ...)";
      }
      String where =
          workers.cardinality() == 1
              ? Names.worker(site, workers.nextSetBit(0))
              : workers.cardinality() + " workers at " + site.label();
      if (kind == Event.Kind.PAUSE) {
        return who + " stopped trading on " + where + ": " + why.text();
      } else if (kind == Event.Kind.RECALL) {
        return "recalled " + who + " from " + where + ": " + why.text();
      } else if (kind == Event.Kind.GRANT) {
        return "granted " + who + " to " + where + ": " + why.text();
      } else if (why == MoveReason.NEW) {
        return who + " may trade on " + where;
      }
      return who + " may trade on " + where + " after " + longestPauseNs / 1_000_000 + " ms";
    }
  }
}
