package dev.twinlane.api;

/** The latest status of each of the strategy's symbols. */
public interface TradingStatuses {
  TradingStatus of(int symbol);
}
