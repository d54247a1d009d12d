package dev.twinlane.gateway.state.login;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntSupplier;

/** Holds the gateway's own cancels to half of a login's rate, while any strategy trades on. */
public final class OwnShare {
  private static final long TRADING_NS = 10_000_000_000L;

  private final Throttle sent;

  /** By strategy, when it last wanted an order or a replace sent. Some may be long past. */
  private final TreeMap<Integer, Long> wantedNs = new TreeMap<>();

  record Saved(Throttle.Saved sent, Map<Integer, Long> wantedNs) {}

  OwnShare(Optional<Saved> saved, IntSupplier version) {
    sent = saved.map(one -> new Throttle(one.sent, version)).orElseGet(() -> new Throttle(version));
    saved.ifPresent(one -> wantedNs.putAll(one.wantedNs));
  }

  Optional<Saved> saved() {
    return sent.count() == 0 && wantedNs.isEmpty()
        ? Optional.empty()
        : Optional.of(new Saved(sent.saved(), new TreeMap<>(wantedNs)));
  }

  public void onWanted(int strategy, long timeNs) {
    wantedNs.put(strategy, timeNs);
  }

  public void onHalted(int strategy) {
    wantedNs.remove(strategy);
  }

  public void onSent() {
    sent.onSent();
  }

  void onTime(long timeNs) {
    sent.onTime(timeNs);
    while (!wantedNs.isEmpty() && timeNs - wantedNs.firstEntry().getValue() > TRADING_NS) {
      wantedNs.pollFirstEntry();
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
