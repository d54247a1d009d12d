package dev.twinlane.engine;

import dev.twinlane.api.Configuration;
import dev.twinlane.api.Parameters;

/**
 * The parameters and symbols, which a strategy can read from both its {@code Setup} and its {@code
 * Context}.
 */
abstract class Configured implements Configuration {
  private final SubscribedSymbols subscription;

  Configured(SubscribedSymbols subscription) {
    this.subscription = subscription;
  }

  @Override
  public final Parameters parameters() {
    return subscription.parameters();
  }

  @Override
  public final int symbolCount() {
    return subscription.symbolCount();
  }

  @Override
  public final int symbolId(int symbol) {
    return subscription.symbolId(symbol);
  }

  @Override
  public final String symbolName(int symbol) {
    return subscription.symbolName(symbol);
  }

  @Override
  public final boolean hasSymbol(String name) {
    return subscription.hasSymbol(name);
  }

  @Override
  public final int symbol(String name) {
    return subscription.symbol(name);
  }

  @Override
  public final long tickSize(int symbol) {
    return subscription.tickSize(symbol);
  }

  @Override
  public final long lotSize(int symbol) {
    return subscription.lotSize(symbol);
  }

  @Override
  public final boolean isSubscribed(int symbol) {
    return subscription.isSubscribed(symbol);
  }

  @Override
  public final long priceUnit(int symbol) {
    return subscription.priceUnit(symbol);
  }

  @Override
  public final double multiplier(int symbol) {
    return subscription.multiplier(symbol);
  }
}
