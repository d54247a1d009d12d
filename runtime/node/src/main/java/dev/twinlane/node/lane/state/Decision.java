package dev.twinlane.node.lane.state;

import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;
import java.util.Optional;

/**
 * What an entry settles, for the commands that set something which a later one may set otherwise.
 *
 * @param scope what the {@code topic} is settled for, or {@link #EVERY}
 * @param effect what then holds
 * @param operator who asked, or empty if the entry does not say
 */
public record Decision(String topic, String scope, String effect, String operator, long position) {
  static final String EVERY = Entry.Halt.ALL;

  /** Returns what an entry at a position settles, if anything. */
  public static Optional<Decision> of(Entry entry, long at) {
    Decision decision = null;
    if (entry instanceof Entry.ReduceOnly order) {
      decision = turn("reduce-only of", order.strategy(), order.on(), order.operator(), at);
    } else if (entry instanceof Entry.Handover order) {
      String topic = "the handover of " + order.site().label() + " worker";
      String scope = order.worker() == 0 ? EVERY : "" + order.worker();
      decision = turn(topic, scope, order.drained(), order.operator(), at);
    } else if (entry instanceof Entry.Maintenance order) {
      Site site = order.site();
      String node = order.worker() == 0 ? Names.logNode(site) : Names.worker(site, order.worker());
      decision = turn("the maintenance of", node, order.on(), order.operator(), at);
    } else if (entry instanceof Entry.DrainWorker order) {
      decision = turn("the drain of worker", "" + order.worker(), order.retired(), "", at);
    } else if (entry instanceof Entry.Move move) {
      String effect = "was sent to worker " + move.worker();
      decision = new Decision("strategy", "" + move.strategy(), effect, "", at);
    } else if (entry instanceof Entry.SiteGone gone) {
      decision = new Decision("site", gone.site().label(), "was declared gone", "", at);
    } else if (entry instanceof Entry.SiteBack back) {
      decision = new Decision("site", back.site().label(), "came back", "", at);
    }
    return Optional.ofNullable(decision);
  }

  String subject() {
    return topic + " " + scope;
  }

  /** Returns whether both settle one thing, at least in part. */
  boolean overlaps(Decision other) {
    return topic.equals(other.topic)
        && (scope.equals(EVERY) || other.scope.equals(EVERY) || scope.equals(other.scope));
  }

  String describe() {
    return subject() + " " + effect + " meanwhile" + (operator.isEmpty() ? "" : " by " + operator);
  }

  private static Decision turn(String topic, String scope, boolean on, String operator, long at) {
    return new Decision(topic, scope, on ? "was begun" : "was ended", operator, at);
  }
}
