package dev.twinlane.gateway.state.login;

import dev.twinlane.gateway.state.table.LongLongMap;
import dev.twinlane.gateway.state.table.SortedKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;

/** Holds the gateway's own cancels to half of a login's rate, while any strategy trades on. */
public final class OwnShare {
  private static final long TRADING_NS = 10_000_000_000L;

  private final Throttle sent;

  /** By strategy, when it last wanted an order or a replace sent. Some may be long past. */
  private final LongLongMap wantedNs = new LongLongMap();

  record Saved(Throttle.Saved sent, List<Wanted> wantedNs) {}

  record Wanted(int strategy, long timeNs) {}

  OwnShare(Optional<Saved> saved, IntSupplier version) {
    sent = saved.map(one -> new Throttle(one.sent, version)).orElseGet(() -> new Throttle(version));
    saved.ifPresent(one -> one.wantedNs.forEach(last -> onWanted(last.strategy, last.timeNs)));
  }

  Optional<Saved> saved() {
    List<Wanted> wanted = new ArrayList<>(wantedNs.size());
    for (int at = wantedNs.first(); at != SortedKeys.NONE; at = wantedNs.next(at)) {
      wanted.add(new Wanted((int) wantedNs.key(at), wantedNs.value(at)));
    }
    return sent.count() == 0 && wantedNs.isEmpty()
        ? Optional.empty()
        : Optional.of(new Saved(sent.saved(), wanted));
  }

  public void onWanted(int strategy, long timeNs) {
    wantedNs.put(strategy, timeNs);
  }

  public void onHalted(int strategy) {
    wantedNs.removeKey(strategy);
  }

  public void onSent() {
    sent.onSent();
  }

  void onTime(long timeNs) {
    sent.onTime(timeNs);
    while (!wantedNs.isEmpty() && timeNs - wantedNs.value(wantedNs.first()) > TRADING_NS) {
      wantedNs.removeAt(wantedNs.first());
    }
  }

  public boolean isUsedUp(int rate) {
    return rate > 0 && !wantedNs.isEmpty() && 2 * sent.count() >= rate;
  }

  void clear() {
    sent.clear();
    wantedNs.clear();
  }
}
