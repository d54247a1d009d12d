package dev.twinlane.market;

import dev.twinlane.api.TickKind;
import dev.twinlane.feed.book.TickSink;
import java.util.ArrayList;
import java.util.List;

/** Hands a reader's ticks on with their symbols' names. */
final class NamingSink implements TickSink {
  interface Listener {
    void onTick(long timeNs, String symbol, TickKind kind, long price, double size);
  }

  private final List<String> names = new ArrayList<>();
  private final Listener listener;

  NamingSink(Listener listener) {
    this.listener = listener;
  }

  @Override
  public int number(String symbol) {
    names.add(symbol);
    return names.size() - 1;
  }

  @Override
  public void onTick(long timeNs, int symbol, TickKind kind, long price, double size) {
    listener.onTick(timeNs, names.get(symbol), kind, price, size);
  }
}
