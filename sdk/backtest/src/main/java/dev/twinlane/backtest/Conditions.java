package dev.twinlane.backtest;

import dev.twinlane.market.SignalFile;
import dev.twinlane.wire.TradingHours;
import java.util.List;
import java.util.function.LongFunction;

/**
 * What a backtest assumes beside the ticks.
 *
 * @param latencyNs from an event until its order reaches the exchange
 * @param surpriseRatio the share of fills that are busted or corrected, and of restated orders
 * @param queues whether a resting order waits behind the size that was quoted before it
 * @param signals in order of time; each comes behind the ticks of its own time
 * @param calendar the hours of the day that opens at a time
 */
public record Conditions(
    long latencyNs,
    FeedOutage outage,
    double surpriseRatio,
    boolean queues,
    List<Fee> fees,
    List<SignalFile.Timed> signals,
    LongFunction<TradingHours> calendar) {}
