package dev.twinlane.api;

/** Whether a symbol trades. */
public enum TradingStatus {
  /** The feed has not said so yet, or never does. */
  UNKNOWN,
  TRADING,
  HALTED,
  /** It has moved too fast, and stops for a few minutes. */
  PAUSED,
  /** Orders are taken ahead of an auction, and nothing trades. */
  QUOTATION_ONLY
}
