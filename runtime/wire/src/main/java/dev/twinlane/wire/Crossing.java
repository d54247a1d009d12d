package dev.twinlane.wire;

/**
 * How far a strategy has come in a {@link LaneChange}.
 *
 * @param arrived whether it came from another lane
 * @param leaveAt where it was frozen to go on to {@code lane}, or 0
 * @param successor its number there once it has left, or 0
 * @param reportedSince whether the venue has reported on its orders since it was frozen
 */
public record Crossing(
    boolean arrived, long leaveAt, int lane, int successor, boolean reportedSince) {
  public static final Crossing NONE = new Crossing(false, 0, 0, 0, false);
  public static final Crossing ARRIVED = new Crossing(true, 0, 0, 0, false);

  public boolean isFrozen() {
    return leaveAt != 0;
  }

  public boolean hasLeft() {
    return successor != 0;
  }

  public Crossing leaving(int to, long position) {
    return new Crossing(arrived, position, to, 0, false);
  }

  public Crossing calledOff() {
    return arrived ? ARRIVED : NONE;
  }

  public Crossing left(int number) {
    return new Crossing(arrived, leaveAt, lane, number, reportedSince);
  }

  public Crossing withReport() {
    return new Crossing(arrived, leaveAt, lane, successor, true);
  }
}
