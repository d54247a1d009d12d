package dev.twinlane.engine;

import dev.twinlane.api.Tick;
import dev.twinlane.api.TickKind;
import dev.twinlane.engine.orders.PriceValues;

/** A tick as a strategy sees it that has a symbol whose prices can be negative. */
final class SignedTick implements Tick {
  private final PriceValues values;
  private ReplayCursor stored;

  SignedTick(PriceValues values, ReplayCursor first) {
    this.values = values;
    stored = first;
  }

  Tick of(ReplayCursor tick) {
    stored = tick;
    return this;
  }

  @Override
  public int symbol() {
    return stored.symbol;
  }

  @Override
  public TickKind kind() {
    return stored.kind();
  }

  @Override
  public long price() {
    return values.shown(stored.symbol, stored.price());
  }

  @Override
  public long size() {
    return stored.size();
  }

  @Override
  public long timeNs() {
    return stored.timeNs();
  }
}
