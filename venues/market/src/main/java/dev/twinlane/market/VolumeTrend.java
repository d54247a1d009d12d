package dev.twinlane.market;

/** How a volume has changed from row to row. The sizes of single trades jump, and both ways. */
final class VolumeTrend {
  /** So many changes of one kind, for each of the other, are hardly chance. */
  private static final int TELLING = 8;

  private static final double SMALL_CHANGE = 0.02;

  private long rises;
  private long falls;
  private long small;

  /** {@code before} is the same symbol's last volume, or 0. */
  void note(double before, double volume) {
    if (before > 0 && volume != before) {
      rises += volume > before ? 1 : 0;
      falls += volume < before ? 1 : 0;
      small += Math.abs(volume - before) < SMALL_CHANGE * before ? 1 : 0;
    }
  }

  boolean isTelling() {
    return rises + falls >= TELLING;
  }

  boolean rises() {
    return rises >= TELLING * falls;
  }

  /** As the volume of the last 24 hours does. */
  boolean creeps() {
    return small >= TELLING * (rises + falls - small);
  }
}
