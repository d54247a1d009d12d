package dev.twinlane.exchange;

import dev.twinlane.io.BadInputException;
import dev.twinlane.market.Market;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Settings;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * All that fixes the exchange's behaviour. It must stay the same across restarts.
 *
 * @param durationNs from each day's open to its close, or {@link #ENDLESS}
 * @param reportDelayNs how much later than its event a report leaves; a fence only waits its turn
 * @param rejectRatio the share of valid intents that are rejected
 * @param cancelRatio unsolicited cancels for each accepted new order
 * @param heartbeatNs the time between heartbeats: a tenth of the cluster's failure timeout
 * @param feedKeptNs how far back the feed is served; a subscriber further behind gets a gap
 * @param feedFrameNs the least time between two batches of the feed, for each subscriber that it
 *     has
 * @param strategyNames by strategy number, for {@code exchange.csv}; others appear as numbers
 * @param days up to this many days, each opens by itself after the one before. An operator opens
 *     the first, and any further ones
 * @param nightNs from a close to such an open
 * @param journalKeptNs how long a day is kept after it has ended
 * @param surpriseRatio the share of fills that are busted or corrected, and of orders that are
 *     restated
 */
public record ExchangeConfig(
    long seed,
    MarketConfig market,
    long durationNs,
    long reportDelayNs,
    double rejectRatio,
    double cancelRatio,
    long heartbeatNs,
    long feedKeptNs,
    long feedFrameNs,
    List<String> strategyNames,
    int days,
    long nightNs,
    long journalKeptNs,
    double surpriseRatio) {
  /** The duration of a market that never closes: nine years. */
  public static final long ENDLESS = Market.NEVER_NS;

  public static final double DEFAULT_CANCEL_RATIO = 0.002;
  public static final long DEFAULT_FEED_KEPT_NS = 300_000_000_000L;

  public ExchangeConfig {
    require(durationNs > 0 && durationNs <= ENDLESS, "duration must be above 0 and under 9 years");
    require(reportDelayNs >= 0 && reportDelayNs < ENDLESS, "report_delay must be 0 to 9 years");
    require(rejectRatio >= 0 && rejectRatio <= 1, "reject_ratio must be from 0 to 1");
    require(cancelRatio >= 0 && cancelRatio <= 1, "the cancel ratio must be from 0 to 1");
    require(surpriseRatio >= 0 && surpriseRatio <= 1, "surprise_ratio must be from 0 to 1");
    require(heartbeatNs > 0, "the heartbeat interval must be above 0");
    require(feedKeptNs > 0, "the time that the feed is kept must be above 0");
    require(feedFrameNs >= 0, "the time between frames must be 0 or more");
    require(
        days >= 1 && days <= Sequences.MAX_DAYS, "days must be from 1 to " + Sequences.MAX_DAYS);
    require(nightNs >= 0 && nightNs < ENDLESS, "night must be 0 to 9 years");
    require(journalKeptNs >= 0, "the time that a day is kept must be 0 or more");
    strategyNames = List.copyOf(strategyNames);
  }

  /** Makes one with no surprises. */
  public ExchangeConfig(
      long seed,
      MarketConfig market,
      long durationNs,
      long reportDelayNs,
      double rejectRatio,
      double cancelRatio,
      long heartbeatNs,
      long feedKeptNs,
      long feedFrameNs,
      List<String> strategyNames,
      int days,
      long nightNs,
      long journalKeptNs) {
    this(
        seed,
        market,
        durationNs,
        reportDelayNs,
        rejectRatio,
        cancelRatio,
        heartbeatNs,
        feedKeptNs,
        feedFrameNs,
        strategyNames,
        days,
        nightNs,
        journalKeptNs,
        0);
  }

  public ExchangeConfig withSurprises(double ratio) {
    return with(days, nightNs, ratio);
  }

  /** Returns a copy that runs {@code count} days by itself. */
  public ExchangeConfig withDays(int count, long betweenNs) {
    return with(count, betweenNs, surpriseRatio);
  }

  private ExchangeConfig with(int count, long betweenNs, double surprises) {
    return new ExchangeConfig(
        seed,
        market,
        durationNs,
        reportDelayNs,
        rejectRatio,
        cancelRatio,
        heartbeatNs,
        feedKeptNs,
        feedFrameNs,
        strategyNames,
        count,
        betweenNs,
        journalKeptNs,
        surprises);
  }

  /**
   * Returns whether {@code other} goes on with this market. Pace, retention and listings may
   * change.
   */
  public boolean hasSameMarket(ExchangeConfig other) {
    return marketParts().equals(other.marketParts()) && other.market.continues(market);
  }

  private List<?> marketParts() {
    return List.of(seed, durationNs, reportDelayNs, rejectRatio, cancelRatio, days, nightNs);
  }

  /** Returns a configuration of one day, with the default cancel ratio and feed history. */
  public static ExchangeConfig of(
      long seed,
      MarketConfig market,
      long durationNs,
      long reportDelayNs,
      double rejectRatio,
      Settings settings,
      List<String> strategyNames) {
    return new ExchangeConfig(
        seed,
        market,
        durationNs,
        reportDelayNs,
        rejectRatio,
        DEFAULT_CANCEL_RATIO,
        settings.failureTimeoutNs() / 10,
        DEFAULT_FEED_KEPT_NS,
        // Half the rate is left for reports and heartbeats.
        2_000_000_000L / settings.streamFramesPerSecond(),
        strategyNames,
        1,
        0,
        TimeUnit.MILLISECONDS.toNanos(settings.archiveRetentionMs()));
  }

  /**
   * Builds the market. For a recording this reads and checks the whole file, so call it before
   * anything starts.
   *
   * @throws BadInputException if the file is unreadable, damaged or has no ticks
   */
  public Market loadMarket() {
    return Market.load(market, seed, durationNs);
  }

  private static void require(boolean condition, String cause) {
    if (!condition) {
      throw new BadInputException("exchange: " + cause);
    }
  }
}
