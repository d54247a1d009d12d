package dev.twinlane.engine;

import dev.twinlane.api.Configuration;
import dev.twinlane.api.Parameters;

/** What the objects handed to a strategy have in common. */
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
  public final boolean isSubscribed(int symbol) {
    return subscription.isSubscribed(symbol);
  }
}
