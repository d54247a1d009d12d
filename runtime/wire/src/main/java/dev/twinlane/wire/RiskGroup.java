package dev.twinlane.wire;

import dev.twinlane.api.Prices;
import dev.twinlane.api.Side;
import dev.twinlane.io.Since;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Limits over several strategies. Money is in whole units of currency, and 0 means no limit.
 *
 * @param strategies names, or patterns with * and ?
 * @param maxPosition the most shares, long or short, by feed number
 * @param restricted the symbols in which positions may only be closed
 * @param conversions by feed number, the limits on positions that splits have converted since an
 *     operator stated them
 */
public record RiskGroup(
    String name,
    List<String> strategies,
    long maxGross,
    long maxNet,
    Map<Integer, Long> maxPosition,
    long maxDayLoss,
    List<Integer> restricted,
    SelfTrade selfTrade,
    LossStop lossStop,
    @Since(8) Map<Integer, Conversion> conversions) {
  /** The highest limit, in money or in shares. */
  public static final long MOST = 100_000_000_000_000L;

  /** The cluster version that brought {@code conversions}. */
  public static final int CONVERSIONS_SINCE = 5;

  /**
   * What a limit on a position was before splits converted it.
   *
   * @param stated the figure that an operator gave
   * @param night the trading day after which it was last split, or {@link #NO_NIGHT}
   * @param beforeNight the limit before that night's split
   */
  public record Conversion(long stated, int night, long beforeNight) {
    public static final int NO_NIGHT = -1;
  }

  /** Makes one whose limits are as they were stated. */
  public RiskGroup(
      String name,
      List<String> strategies,
      long maxGross,
      long maxNet,
      Map<Integer, Long> maxPosition,
      long maxDayLoss,
      List<Integer> restricted,
      SelfTrade selfTrade,
      LossStop lossStop) {
    this(
        name,
        strategies,
        maxGross,
        maxNet,
        maxPosition,
        maxDayLoss,
        restricted,
        selfTrade,
        lossStop,
        Map.of());
  }

  /** Whether the members' orders ask the venue to keep them from trading with the firm's own. */
  public enum SelfTrade {
    UNSAID,
    /** It wins over another group's {@link #ALLOW}. */
    DENY,
    ALLOW
  }

  /**
   * Where a group stands with its limit on the day's loss.
   *
   * @param stopped whether it has reached it, so that its members may only close positions
   * @param resumedDay the trading day on which an operator last ended a stop
   * @param resumedPnl the day's profit then, in units of price. That day's loss counts from it
   */
  public record LossStop(boolean stopped, int resumedDay, long resumedPnl) {
    public static final LossStop NONE = new LossStop(false, 0, 0);
    public static final LossStop STOPPED = new LossStop(true, 0, 0);

    /** Returns the profit from which a day's loss counts. */
    public long baseline(int day) {
      return day == resumedDay ? resumedPnl : 0;
    }
  }

  /** Returns the limits that are shared out, by {@link Measures measure}. */
  public Map<Integer, Long> bounds() {
    Map<Integer, Long> bounds = new TreeMap<>();
    bounds.put(Measures.GROSS, maxGross * Prices.UNIT);
    for (Side side : Side.values()) {
      bounds.put(Measures.net(side), maxNet * Prices.UNIT);
      maxPosition.forEach((symbol, most) -> bounds.put(Measures.position(symbol, side), most));
    }
    bounds.values().removeIf(most -> most == 0);
    return bounds;
  }

  /** Returns whether it says more than {@link #selfTrade}. */
  public boolean hasLimits() {
    return maxGross != 0
        || maxNet != 0
        || maxDayLoss != 0
        || !maxPosition.isEmpty()
        || !restricted.isEmpty();
  }

  /** Returns whether it has a limit on the day's loss, and is not stopped for it. */
  public boolean watchesLoss() {
    return maxDayLoss != 0 && !lossStop.stopped;
  }

  /** Returns whether a day's profit, in units of price, is at or past that limit. */
  public boolean hasLostTooMuch(int day, long dayPnl) {
    return maxDayLoss != 0 && dayPnl <= lossStop.baseline(day) - maxDayLoss * Prices.UNIT;
  }

  public RiskGroup with(LossStop other) {
    return new RiskGroup(
        name,
        strategies,
        maxGross,
        maxNet,
        maxPosition,
        maxDayLoss,
        restricted,
        selfTrade,
        other,
        conversions);
  }

  public RiskGroup withPositions(Map<Integer, Long> limits, Map<Integer, Conversion> converted) {
    return new RiskGroup(
        name,
        strategies,
        maxGross,
        maxNet,
        limits,
        maxDayLoss,
        restricted,
        selfTrade,
        lossStop,
        converted);
  }

  /**
   * Returns the group that a file states again. A figure that the file has kept through splits
   * still means the shares of its time, so the converted limit stays.
   */
  public RiskGroup restating(RiskGroup former) {
    Map<Integer, Long> limits = new TreeMap<>(maxPosition);
    Map<Integer, Conversion> kept = new TreeMap<>(conversions);
    former.conversions.forEach(
        (symbol, conversion) -> {
          if (maxPosition.getOrDefault(symbol, 0L) == conversion.stated) {
            limits.put(symbol, former.maxPosition.getOrDefault(symbol, conversion.stated));
            kept.put(symbol, conversion);
          }
        });
    return withPositions(limits, kept);
  }
}
