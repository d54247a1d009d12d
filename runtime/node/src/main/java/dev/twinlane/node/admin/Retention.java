package dev.twinlane.node.admin;

import dev.twinlane.log.store.Span;
import java.util.List;

/**
 * What one log node keeps of a lane for its replicas.
 *
 * @param unrestorable the strategies that this site could not start again by itself: its worker
 *     holds no trusted snapshot from which this node's log runs on
 * @param lackingFiles the strategies of which this node lacks a jar or a data set
 * @param holders what keeps the log for longer than usual
 * @param secondsLeft for how long there is room for what they keep, at the present rate, or -1 if
 *     that is not known
 * @param filling the strategies for which the data disk is low, since only its log can rebuild them
 * @param lackingTrail the positions whose audit trail only the other site may have
 * @param readingBack whether it is still reading its archive back, as it was asked
 * @param venueHasOneCopy whether the exchange tells it that its own journal has only one copy
 */
public record Retention(
    List<Integer> unrestorable,
    List<Integer> lackingFiles,
    List<Holder> holders,
    long secondsLeft,
    List<Integer> filling,
    List<Span> lackingTrail,
    boolean readingBack,
    boolean venueHasOneCopy) {
  public static final Retention NONE =
      new Retention(List.of(), List.of(), List.of(), -1, List.of(), List.of(), false, false);

  /**
   * A worker or a strategy that keeps the log from being trimmed.
   *
   * @param position the lowest that it needs
   * @param lost whether that position is no longer kept here
   */
  public record Holder(String name, String reason, long position, boolean lost) {}
}
