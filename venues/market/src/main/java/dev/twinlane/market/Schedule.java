package dev.twinlane.market;

import dev.twinlane.market.MarketConfig.Bursts;
import dev.twinlane.market.MarketConfig.Rate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * When each generated tick is due. Time is cut into pieces of constant rate, none longer than a
 * second. The integral of the rate says which ticks a piece holds, and they are spread evenly in
 * it.
 */
final class Schedule {
  private static final long SECOND_NS = 1_000_000_000L;
  private static final Bursts NO_BURSTS = new Bursts(SECOND_NS, SECOND_NS, 1);

  private final List<Rate> rates = new ArrayList<>();
  private final double[] ticksBeforeRate;
  private final Bursts bursts;
  private final long totalTicks;

  // The piece used last.
  private long startNs;
  private long endNs;
  private long firstTick;
  private long endTick;
  private double spacingNs;

  Schedule(List<Rate> given, @Nullable Bursts bursts) {
    this.bursts = bursts == null ? NO_BURSTS : bursts;
    if (given.get(0).fromNs() > 0) {
      rates.add(new Rate(0, 0));
    }
    rates.addAll(given);
    ticksBeforeRate = new double[rates.size()];
    for (int i = 1; i < rates.size(); i++) {
      ticksBeforeRate[i] = integral(i - 1, rates.get(i).fromNs());
    }
    totalTicks = wholeTicks(Market.NEVER_NS);
  }

  long timeNs(long tick) {
    if (tick < firstTick || tick >= endTick) {
      if (tick >= totalTicks) {
        return Market.NEVER_NS;
      }
      enterPieceOf(tick);
    }
    return Math.min(endNs - 1, startNs + (long) ((tick - firstTick) * spacingNs));
  }

  long ticksBefore(long timeNs) {
    if (timeNs <= 0 || timeNs >= Market.NEVER_NS) {
      return timeNs <= 0 ? 0 : totalTicks;
    }
    if (timeNs < startNs || timeNs >= endNs) {
      enterPieceAt(timeNs);
    }
    // Rounding may leave the estimate one short, so the ticks' own times decide.
    long tick = Math.min(endTick, firstTick + (long) ((timeNs - startNs) / spacingNs));
    while (tick < endTick && timeNs(tick) < timeNs) {
      tick++;
    }
    return tick;
  }

  private void enterPieceOf(long tick) {
    long lowNs = 0;
    long highNs = Market.NEVER_NS;
    while (highNs - lowNs > 1) {
      long middleNs = (lowNs + highNs) >>> 1;
      if (wholeTicks(middleNs) > tick) {
        highNs = middleNs;
      } else {
        lowNs = middleNs;
      }
    }
    enterPieceAt(lowNs);
  }

  private void enterPieceAt(long timeNs) {
    int rate = rateAt(timeNs);
    long secondNs = timeNs - timeNs % SECOND_NS;
    long cycleNs = timeNs - timeNs % bursts.everyNs();
    long calmNs = cycleNs + bursts.forNs();
    boolean bursting = timeNs < calmNs;
    startNs = Math.max(Math.max(secondNs, rates.get(rate).fromNs()), bursting ? cycleNs : calmNs);
    endNs = Math.min(secondNs + SECOND_NS, bursting ? calmNs : cycleNs + bursts.everyNs());
    if (rate + 1 < rates.size()) {
      endNs = Math.min(endNs, rates.get(rate + 1).fromNs());
    }
    firstTick = wholeTicks(startNs);
    endTick = wholeTicks(endNs);
    spacingNs = (double) (endNs - startNs) / Math.max(1, endTick - firstTick);
  }

  private long wholeTicks(long timeNs) {
    return Math.round(integral(rateAt(timeNs), timeNs));
  }

  private double integral(int rate, long timeNs) {
    Rate current = rates.get(rate);
    double seconds = (weightedNs(timeNs) - weightedNs(current.fromNs())) / SECOND_NS;
    return ticksBeforeRate[rate] + current.ticksPerSecond() * seconds;
  }

  /** Returns the time since the open, with the time in bursts counted {@code factor} times. */
  private double weightedNs(long timeNs) {
    long burstNs =
        timeNs / bursts.everyNs() * bursts.forNs()
            + Math.min(timeNs % bursts.everyNs(), bursts.forNs());
    return (double) (timeNs - burstNs) + bursts.factor() * (double) burstNs;
  }

  private int rateAt(long timeNs) {
    int rate = rates.size() - 1;
    while (rates.get(rate).fromNs() > timeNs) {
      rate--;
    }
    return rate;
  }
}
