package dev.twinlane.engine;

import dev.twinlane.engine.ReplicaFields.Field;
import dev.twinlane.wire.Deployment;
import java.util.concurrent.TimeUnit;

/**
 * When a replica's positions were last set, and for each symbol when and to what. The command has
 * no key, so only this tells its repeat from the same figures for another day.
 */
public final class LastSetting {
  /** A job that sets the same figures each day comes later than this, even if its time varies. */
  private static final long REPEAT_SECONDS = TimeUnit.HOURS.toSeconds(20);

  // From its lowest bit, a stamp says that there was a setting, whether the books can have moved on
  // from it before the next open, the last day that had opened, and the log time in seconds.
  private static final long SET = 1;
  private static final long OPEN = 2;
  private static final int DAY_SHIFT = 2;
  private static final int SECONDS_SHIFT = 29;
  private static final long DAY_MASK = (1L << SECONDS_SHIFT) - (1L << DAY_SHIFT);

  // A symbol's row starts with a stamp.
  private static final int QUANTITY = 1;
  private static final int PRICE = 2;
  private static final int WIDTH = 3;

  final Region rows;
  private final ReplicaFields fields;
  private final SubscribedSymbols symbols;

  LastSetting(Region rows, ReplicaFields fields, SubscribedSymbols symbols) {
    this.rows = rows;
    this.fields = fields;
    this.symbols = symbols;
  }

  static long words(int symbols) {
    return (long) symbols * WIDTH;
  }

  void note(long nowNs) {
    if (fields.follows(Rule.SETTING_COUNTS_ONCE)) {
      fields.set(Field.LAST_SETTING, stamp(nowNs));
    }
  }

  void note(Deployment.Carried figures, long nowNs) {
    if (fields.follows(Rule.ONE_START_OF_DAY)) {
      long row = words(symbols.symbol(figures.symbol()));
      rows.update(row, stamp(nowNs));
      rows.update(row + QUANTITY, figures.quantity());
      rows.update(row + PRICE, figures.price());
    }
  }

  /** A repeat in the same night would undo a split, as one after the close would drop fills. */
  public void onSplit(int symbol) {
    long stamp = rows.get(words(symbol));
    rows.update(words(symbol), stamp == 0 ? 0 : stamp | OPEN);
  }

  /** Returns whether a repeat of the last command would count for a later day than the first. */
  boolean wouldRepeatLate(long nowNs) {
    return fields.follows(Rule.SETTING_COUNTS_ONCE)
        && isLate(fields.get(Field.LAST_SETTING), stamp(nowNs));
  }

  /** Returns whether these are the figures that their symbol was last set to. */
  boolean repeats(Deployment.Carried figures) {
    int symbol = symbols.symbol(figures.symbol());
    return symbol >= 0
        && rows.get(words(symbol)) != 0
        && rows.get(words(symbol) + QUANTITY) == figures.quantity()
        && rows.get(words(symbol) + PRICE) == figures.price();
  }

  /** Likewise, if they would also count for a later day than the first time. */
  boolean repeatsLate(Deployment.Carried figures, long nowNs) {
    return repeats(figures)
        && isLate(rows.get(words(symbols.symbol(figures.symbol()))), stamp(nowNs));
  }

  private static boolean isLate(long then, long now) {
    boolean wasOpen = (then & OPEN) != 0;
    boolean closed = (now & OPEN) == 0;
    boolean recent = (now >>> SECONDS_SHIFT) - (then >>> SECONDS_SHIFT) < REPEAT_SECONDS;
    return then != 0
        && ((then & DAY_MASK) == (now & DAY_MASK)
            ? wasOpen && closed
            : recent && (wasOpen || closed));
  }

  private long stamp(long nowNs) {
    return TimeUnit.NANOSECONDS.toSeconds(nowNs) << SECONDS_SHIFT
        | (fields.get(Field.DAY) << DAY_SHIFT & DAY_MASK)
        | (fields.get(Field.MARKET_OPEN) != 0 ? OPEN : 0)
        | SET;
  }
}
