package dev.twinlane.exchange;

import dev.twinlane.exchange.market.Market;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;

/** The simulated exchange. */
public final class Exchange implements Agent {
  /** Starts an exchange, reading the market's file if it has one. */
  public Exchange(Environment environment, ExchangeConfig config) {
    this(environment, config, config.loadMarket(), Observer.NONE);
  }

  public Exchange(
      Environment environment, ExchangeConfig config, Market market, Observer observer) {}

  @Override
  public long poll(long nowNs) {
    return Long.MAX_VALUE;
  }
}
