package dev.twinlane.node.lane;

import dev.twinlane.io.About;
import dev.twinlane.io.Event;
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
final class GrantEvents {
  static final long GATHER_NS = 200_000_000;

  private static final int NAMES_SHOWN = 3;

  /** Where the lines go. */
  interface Output {
    void event(Event.Kind kind, About about, long atNs, String text);
  }

  /** Why a right is free or recalled, or why a site is chosen for it. */
  enum Why {
    NONE(""),
    NEW("nobody has held the right yet"),
    LEASE_RAN_OUT("the holder's lease ran out"),
    RECALL_IGNORED("the holder ignored a recall until its lease ran out"),
    RELEASED("the holder gave up the right"),
    SUSPENDED("trading was suspended"),
    LAGGING("its orders would arrive sooner from its twin"),
    ERRATIC("the emitter keeps falling behind its twin for a moment"),
    HANDED_OVER("an operator handed the worker over"),
    HOME_IS_BACK("home has been as good as its twin for a while"),
    AT_HOME("home"),
    HOME_HANDED_OVER("home is handed over"),
    TWIN_NOT_READY("its twin is down or further behind");

    final String text;

    Why(String text) {
      this.text = text;
    }
  }

  /** A strategy that is between two stretches of trading. */
  private static final class Interval {
    Why why = Why.NONE;
    long sinceNs;
  }

  private final Output output;
  private final Int2ObjectHashMap<Interval> intervals = new Int2ObjectHashMap<>();
  private final List<Group> groups = new ArrayList<>();

  GrantEvents(Output output) {
    this.output = output;
  }

  void onRecall(StrategyRecord hosted, Why why, long nowNs) {
    Interval interval = new Interval();
    interval.why = why;
    intervals.put(hosted.strategy(), interval);
    group(Event.Kind.RECALL, why, Why.NONE, hosted.right.site(), nowNs).add(hosted, 0);
  }

  /**
   * Nobody may emit for a strategy. This may be repeated until somebody does.
   *
   * @param heardNs when its holder was last heard of
   */
  void onFree(StrategyRecord hosted, boolean suspended, long heardNs, long nowNs) {
    Interval interval = intervals.get(hosted.strategy());
    if (interval == null) {
      interval = new Interval();
      intervals.put(hosted.strategy(), interval);
    }
    GrantState right = hosted.right;
    if (interval.sinceNs != 0) {
      return;
    }
    interval.sinceNs = right.holder() == 0 ? nowNs : heardNs;
    if (right.epoch() == 0) {
      interval.why = Why.NEW;
    } else if (suspended || right.holder() != 0 || interval.why == Why.NONE) {
      Why lapse = right.recalled() ? Why.RECALL_IGNORED : Why.LEASE_RAN_OUT;
      interval.why = suspended ? Why.SUSPENDED : right.holder() == 0 ? Why.RELEASED : lapse;
      group(Event.Kind.PAUSE, interval.why, Why.NONE, right.site(), nowNs).add(hosted, 0);
    }
  }

  /** A free strategy is granted to a site. */
  void onGrant(StrategyRecord hosted, Site site, Why choice, long nowNs) {
    Interval interval = intervals.get(hosted.strategy());
    Why why = interval == null ? Why.NONE : interval.why;
    group(Event.Kind.GRANT, why, choice, site, nowNs).add(hosted, 0);
  }

  /** A strategy's holder has a lease that runs. This is called in every round, so it is cheap. */
  void onHeld(StrategyRecord hosted, long nowNs) {
    if (!intervals.isEmpty() && hosted.right.fenced() && !hosted.right.recalled()) {
      Interval interval = intervals.remove(hosted.strategy());
      if (interval != null) {
        Why why = interval.why == Why.NEW ? Why.NEW : Why.NONE;
        long pauseNs = interval.sinceNs == 0 ? 0 : nowNs - interval.sinceNs;
        group(Event.Kind.RESUME, why, Why.NONE, hosted.right.site(), nowNs).add(hosted, pauseNs);
      }
    }
  }

  void poll(long nowNs) {
    if (!groups.isEmpty() && nowNs - groups.get(0).firstNs >= GATHER_NS) {
      tell();
    }
  }

  /** Says all that has gathered. */
  void tell() {
    for (Group group : groups) {
      output.event(group.kind, About.numbered(group.numbers), group.firstNs, group.text());
    }
    groups.clear();
  }

  private Group group(Event.Kind kind, Why why, Why choice, Site site, long nowNs) {
    for (int i = 0; i < groups.size(); i++) {
      Group group = groups.get(i);
      if (group.kind == kind && group.why == why && group.choice == choice && group.site == site) {
        return group;
      }
    }
    Group group = new Group(kind, why, choice, site, nowNs);
    groups.add(group);
    return group;
  }

  /** Strategies that shared a fate. */
  private static final class Group {
    final Event.Kind kind;
    final Why why;
    final Why choice;
    final Site site;
    final long firstNs;
    private final List<String> names = new ArrayList<>(NAMES_SHOWN);
    private final BitSet workers = new BitSet();
    private final IntArrayList numbers = new IntArrayList();
    private long longestPauseNs;

    Group(Event.Kind kind, Why why, Why choice, Site site, long firstNs) {
      this.kind = kind;
      this.why = why;
      this.choice = choice;
      this.site = site;
      this.firstNs = firstNs;
    }

    void add(StrategyRecord hosted, long pauseNs) {
      numbers.addInt(hosted.strategy());
      if (names.size() < NAMES_SHOWN) {
        names.add(hosted.deployment.name());
      }
      workers.set(hosted.worker());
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
        return who + " stopped trading on " + where + ": " + why.text;
      } else if (kind == Event.Kind.RECALL) {
        return "recalled " + who + " from " + where + ": " + why.text;
      } else if (kind == Event.Kind.GRANT) {
        return "granted " + who + " to " + where + " (" + choice.text + "): " + why.text;
      } else if (why == Why.NEW) {
        return who + " may trade on " + where;
      }
      return who + " may trade on " + where + " after " + longestPauseNs / 1_000_000 + " ms";
    }
  }
}
