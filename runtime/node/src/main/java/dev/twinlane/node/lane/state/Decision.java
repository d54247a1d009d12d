package dev.twinlane.node.lane.state;

import dev.twinlane.io.Formerly;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;
import java.util.Optional;

/**
 * The setting that an operator's entry decides, for commands that a later command can override.
 *
 * @param scope what the {@code topic} is settled for, or {@link #EVERY}
 * @param value what then holds: a worker's number, or else 1 for on and 0 for off
 * @param operator who asked, or empty if the entry does not say
 */
@Formerly(as = FormerSummaries.WordedDecision.class, before = 4)
public record Decision(Topic topic, String scope, int value, String operator, long position) {
  static final String EVERY = Entry.Halt.ALL;

  /** What is settled. Summaries store it, so a new constant goes last. */
  public enum Topic {
    REDUCE_ONLY("reduce-only of"),
    NORTH_HANDOVER("the handover of north worker"),
    SOUTH_HANDOVER("the handover of south worker"),
    MAINTENANCE("the maintenance of"),
    DRAIN("the drain of worker"),
    PLACE("strategy"),
    SITE_GONE("site");

    private final String words;

    Topic(String words) {
      this.words = words;
    }
  }

  /** Returns what an entry at a position settles, if anything. */
  public static Optional<Decision> of(Entry entry, long at) {
    Decision decision = null;
    if (entry instanceof Entry.ReduceOnly order) {
      decision = turn(Topic.REDUCE_ONLY, order.strategy(), order.on(), order.operator(), at);
    } else if (entry instanceof Entry.Handover order) {
      Topic topic = order.site() == Site.NORTH ? Topic.NORTH_HANDOVER : Topic.SOUTH_HANDOVER;
      String scope = order.worker() == 0 ? EVERY : "" + order.worker();
      decision = turn(topic, scope, order.drained(), order.operator(), at);
    } else if (entry instanceof Entry.Maintenance order) {
      String node = order.node(Names.logNode(order.site()));
      decision = turn(Topic.MAINTENANCE, node, order.on(), order.operator(), at);
    } else if (entry instanceof Entry.DrainWorker order) {
      decision = turn(Topic.DRAIN, "" + order.worker(), order.retired(), "", at);
    } else if (entry instanceof Entry.Move move) {

      decision = new Decision(Topic.PLACE, "" + move.strategy(), move.worker(), "", at);
    } else if (entry instanceof Entry.SiteGone gone) {
      decision = turn(Topic.SITE_GONE, gone.site().label(), true, "", at);
    } else if (entry instanceof Entry.SiteBack back) {
      decision = turn(Topic.SITE_GONE, back.site().label(), false, "", at);
    }
    return Optional.ofNullable(decision);
  }

  String subject() {
    return topic + " " + scope;
  }

  /** Returns whether both settle one thing, at least in part. */
  boolean overlaps(Decision other) {
    return topic == other.topic
        && (scope.equals(EVERY) || other.scope.equals(EVERY) || scope.equals(other.scope));
  }

  String describe() {
    String effect =
        switch (topic) {
          case PLACE -> "was sent to worker " + value;
          case SITE_GONE -> value == 1 ? "was declared gone" : "came back";
          default -> value == 1 ? "was begun" : "was ended";
        };
    return topic.words
        + " "
        + scope
        + " "
        + effect
        + " meanwhile"
        + (operator.isEmpty() ? "" : " by " + operator);
  }

  private static Decision turn(Topic topic, String scope, boolean on, String operator, long at) {
    return new Decision(topic, scope, on ? 1 : 0, operator, at);
  }
}
