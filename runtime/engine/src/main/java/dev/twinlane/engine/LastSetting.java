package dev.twinlane.engine;

import dev.twinlane.engine.ReplicaFields.Field;
import java.util.concurrent.TimeUnit;

/**
 * When a replica's positions were last set. The command has no key, so only this tells its repeat
 * from the same figures for another day.
 */
record LastSetting(ReplicaFields fields, long nowNs) {
  /** A job that sets the same figures each day comes later than this, even if its time varies. */
  private static final long REPEAT_SECONDS = TimeUnit.HOURS.toSeconds(20);

  // From its lowest bit, the word says that there was one, whether the market was open, the last
  // day that had opened, and the log time in seconds.
  private static final long SET = 1;
  private static final long OPEN = 2;
  private static final int DAY_SHIFT = 2;
  private static final int SECONDS_SHIFT = 29;
  private static final long DAY_MASK = (1L << SECONDS_SHIFT) - (1L << DAY_SHIFT);

  void note() {
    if (fields.follows(Rule.SETTING_COUNTS_ONCE)) {
      fields.set(Field.LAST_SETTING, now());
    }
  }

  /** Returns whether a repeat would come now, and count for a later day than the first. */
  boolean wouldRepeatLate() {
    long then = fields.follows(Rule.SETTING_COUNTS_ONCE) ? fields.get(Field.LAST_SETTING) : 0;
    long now = now();
    boolean wasOpen = (then & OPEN) != 0;
    boolean closed = (now & OPEN) == 0;
    boolean recent = (now >>> SECONDS_SHIFT) - (then >>> SECONDS_SHIFT) < REPEAT_SECONDS;
    return then != 0
        && ((then & DAY_MASK) == (now & DAY_MASK)
            ? wasOpen && closed
            : recent && (wasOpen || closed));
  }

  private long now() {
    return TimeUnit.NANOSECONDS.toSeconds(nowNs) << SECONDS_SHIFT
        | (fields.get(Field.DAY) << DAY_SHIFT & DAY_MASK)
        | (fields.get(Field.MARKET_OPEN) != 0 ? OPEN : 0)
        | SET;
  }
}
