package dev.twinlane.wire;

import dev.twinlane.io.Since;
import java.util.Optional;

/**
 * How far a strategy has come in a {@link LaneChange}.
 *
 * @param arrived whether it came from another lane
 * @param leaveAt where it was frozen to go on to {@code lane}, or 0
 * @param successor its number there once it has left, or 0
 * @param reportedSince whether the venue has reported on its orders since it was frozen
 * @param predecessor its number in the lane that it came from, if that was at cluster version 4 or
 *     later
 */
public record Crossing(
    boolean arrived,
    long leaveAt,
    int lane,
    int successor,
    boolean reportedSince,
    @Since(6) Optional<Integer> predecessor) {
  public static final Crossing NONE = new Crossing(false, 0, 0, 0, false, Optional.empty());

  public static Crossing arrivedFrom(Optional<Integer> predecessor) {
    return new Crossing(true, 0, 0, 0, false, predecessor);
  }

  public boolean isFrozen() {
    return leaveAt != 0;
  }

  public boolean hasLeft() {
    return successor != 0;
  }

  public Crossing leaving(int to, long position) {
    return new Crossing(arrived, position, to, 0, false, predecessor);
  }

  public Crossing calledOff() {
    return new Crossing(arrived, 0, 0, 0, false, predecessor);
  }

  public Crossing left(int number) {
    return new Crossing(arrived, leaveAt, lane, number, reportedSince, predecessor);
  }

  public Crossing withReport() {
    return new Crossing(arrived, leaveAt, lane, successor, true, predecessor);
  }
}
