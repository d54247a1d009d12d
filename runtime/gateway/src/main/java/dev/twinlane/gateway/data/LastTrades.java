package dev.twinlane.gateway.data;

import java.util.ArrayList;
import java.util.List;

/** One symbol's latest trades, which a snapshot may show again. */
final class LastTrades {
  private static final int KEPT = 16;

  private final List<Trade> known = new ArrayList<>(0);

  /** Only one that is {@code regular} becomes a tick. */
  record Trade(String id, String time, long price, long size, boolean regular) {
    /** One kind of message may leave out the ID, or a part of the time. */
    boolean mayBe(Trade other) {
      boolean named = !id.isEmpty() && !other.id.isEmpty();
      return price == other.price
          && size == other.size
          && (!named || id.equals(other.id))
          && (time.contains(other.time) || other.time.contains(time));
    }
  }

  void add(Trade trade) {
    known.add(trade);
    if (known.size() > KEPT) {
      known.remove(0);
    }
  }

  /** Completes a change of the last trade with what that change leaves as it was. */
  Trade completed(Trade change) {
    if (known.isEmpty()) {
      return change;
    }
    Trade last = known.get(known.size() - 1);
    boolean keepsPrice = change.price == DataEntry.ABSENT;
    return new Trade(
        change.id,
        change.time,
        keepsPrice ? last.price : change.price,
        change.size == DataEntry.ABSENT ? last.size : change.size,
        change.regular && (last.regular || !keepsPrice));
  }

  /** Takes the trades of a whole snapshot, and returns those that are new. */
  List<Trade> onSnapshot(List<Trade> shown) {
    List<Trade> news = shown.stream().filter(one -> known.stream().noneMatch(one::mayBe)).toList();
    known.clear();
    known.addAll(shown);
    return news;
  }

  /** Returns whether a trade is one that was told, by its ID or, if that counts, its time. */
  boolean isRepeated(Trade trade, boolean timeCounts) {
    return known.stream()
        .filter(trade::mayBe)
        .anyMatch(
            told ->
                (!trade.id.isEmpty() && !told.id.isEmpty())
                    || (timeCounts && !trade.time.isEmpty() && !told.time.isEmpty()));
  }
}
