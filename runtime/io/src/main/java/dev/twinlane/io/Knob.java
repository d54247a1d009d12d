package dev.twinlane.io;

import java.util.Arrays;

/** For one experiment: constants that change each second, alike in every process of a machine. */
public enum Knob {
  STANDBY_GAP,
  EMITTER_GAP,
  PAUSES,
  HOLD,
  HANDOVER,
  BATCH,
  TOUCHES,
  LONG_TURN;

  private static final String[] PLAN =
      System.getenv().getOrDefault("TWINLANE_KNOBS", "0").split(";", -1);
  private static long[] present = new long[16];

  public static void turn(long second) {
    String[] row = PLAN[(int) (second % PLAN.length)].split(",", -1);
    present = Arrays.copyOf(Arrays.stream(row).mapToLong(Long::parseLong).toArray(), 16);
  }

  @SuppressWarnings("EnumOrdinal")
  public long or(long usual) {
    long value = present[ordinal()];
    return value == 0 ? usual : value;
  }
}
