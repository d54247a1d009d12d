package dev.twinlane.engine.orders;

import dev.twinlane.engine.Region;
import dev.twinlane.wire.Deployment;

/**
 * A strategy's limits in shares, for each symbol. A limit means the shares of the time when it was
 * set, so later splits convert it. The defaults, which nobody chose, stay as they are.
 */
public final class ShareLimits {
  private static final int QUANTITY = 0;
  private static final int POSITION = 1;
  private static final int WIDTH = 2;

  /** Each exactly, or 0 while no split has converted it. */
  public final Region converted;

  private final Deployment.Limits stated;

  ShareLimits(Region converted, Deployment.Limits stated) {
    this.converted = converted;
    this.stated = stated;
  }

  static long words(int symbols) {
    return (long) symbols * WIDTH;
  }

  public long maxOrderQuantity(int symbol) {
    return inForce(symbol, QUANTITY);
  }

  public long maxPosition(int symbol) {
    return inForce(symbol, POSITION);
  }

  /** Takes the limits that differ from the former ones to mean today's shares. */
  public void onChangedFrom(Deployment.Limits former) {
    for (int limit = 0; limit < WIDTH; limit++) {
      for (long at = limit;
          at < converted.length() && of(former, limit) != of(stated, limit);
          at += WIDTH) {
        converted.update(at, 0);
      }
    }
  }

  public void split(int symbol, double factor) {
    for (int limit = 0; limit < WIDTH; limit++) {
      if (of(stated, limit) != of(Deployment.Limits.DEFAULTS, limit)) {
        double before = converted.getDouble(words(symbol) + limit);
        converted.setDouble(
            words(symbol) + limit, (before == 0 ? (double) of(stated, limit) : before) * factor);
      }
    }
  }

  /** Amends what a split has converted. A limit that was given since then stays as it is listed. */
  public void correct(int symbol, double factor) {
    for (long at = words(symbol); at < words(symbol + 1); at++) {
      converted.setDouble(at, converted.getDouble(at) * factor);
    }
  }

  /** At least one share, so that a position can still be closed. */
  private long inForce(int symbol, int limit) {
    double exact = converted.getDouble(words(symbol) + limit);
    return exact == 0 ? of(stated, limit) : Math.max(1, ShareSplits.whole(exact));
  }

  private static long of(Deployment.Limits limits, int limit) {
    return limit == QUANTITY ? limits.maxOrderQuantity() : limits.maxPosition();
  }
}
