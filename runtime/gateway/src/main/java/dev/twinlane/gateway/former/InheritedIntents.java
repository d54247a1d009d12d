package dev.twinlane.gateway.former;

import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.order.Account;
import dev.twinlane.gateway.state.order.OrderBytes;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.io.Site;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Order;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/**
 * What a strategy's last emitter may have had written early, unknown to the log. Only an intent in
 * the outbox can have been, so each new emitter declares its outbox before its fence. {@link
 * UndeclaredIds} covers an outbox that differs from the last emitter's.
 */
public final class InheritedIntents {
  /** By ID, the declarations whose fence is yet to come. */
  private final TreeMap<Long, Input.Declare> declared = new TreeMap<>();

  /** By ID, until {@code FENCED}: what the fence found declared and not logged. */
  public final TreeMap<Long, byte[]> doubtful = new TreeMap<>();

  /** The venue's news from the first of an unlogged intent on. It waits for that intent's terms. */
  public final ArrayDeque<Parked> parked = new ArrayDeque<>();

  /** What {@link Strays} has tried to cancel of that. */
  final Set<Chased> chased = new LinkedHashSet<>();

  /** These outlast {@code FENCED}. */
  public final List<UndeclaredIds> undeclared = new ArrayList<>();

  /** The last epoch that traded. */
  Reign reign;

  /** The widest that was asked for since then. */
  CancelScope cancelled;

  /**
   * {@code stopPosition} is where it was revoked or fenced. {@code endPosition} and {@code endNs}
   * are those of the next fence. Each is 0 until then.
   */
  record Reign(long epoch, Site site, long stopPosition, long endPosition, long endNs) {}

  /** {@code reveals} says that it is the first news of an unlogged intent. */
  record Parked(String login, Execution news, boolean reveals) {}

  record Chased(String id, long connection) {}

  public record Saved(
      List<Input.Declare> declared,
      List<byte[]> doubtful,
      List<Parked> parked,
      List<Chased> chased,
      List<UndeclaredIds.Saved> undeclared,
      Reign reign,
      CancelScope cancelled) {
    public static final Saved EMPTY =
        new Saved(
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            new Reign(0, Site.NORTH, 0, 0, 0),
            CancelScope.NONE);
  }

  public InheritedIntents(Saved saved) {
    saved.declared.forEach(this::declare);
    saved.doubtful.forEach(intent -> doubtful.put(OrderBytes.read(intent).id, intent));
    parked.addAll(saved.parked);
    chased.addAll(saved.chased);
    saved.undeclared.forEach(ids -> undeclared.add(new UndeclaredIds(ids)));
    reign = saved.reign;
    cancelled = saved.cancelled;
  }

  public Saved saved() {
    return new Saved(
        List.copyOf(declared.values()),
        List.copyOf(doubtful.values()),
        List.copyOf(parked),
        List.copyOf(chased),
        undeclared.stream().map(UndeclaredIds::saved).toList(),
        reign,
        cancelled);
  }

  boolean tradedAt(Site site) {
    return reign.epoch != 0 && reign.site == site;
  }

  /** Returns whether a holder may have written for the reign since it last told the log of all. */
  boolean mayHaveUsed(EarlyWriteLicence licence) {
    return tradedAt(licence.site())
        && (reign.stopPosition == 0 || reign.stopPosition > licence.seenPosition());
  }

  public void onStopped(long position) {
    if (reign.stopPosition == 0) {
      reign = new Reign(reign.epoch, reign.site, position, 0, 0);
    }
  }

  public void declare(Input.Declare intent) {
    declared.merge(
        OrderBytes.read(intent.order()).id,
        intent,
        (old, next) -> next.epoch() > old.epoch() ? next : old);
  }

  /**
   * Returns whether it is the first fence since a reign. Nothing was written under a later epoch,
   * so another fence adds only what the first should have declared.
   */
  boolean onFence(Account account, long position, long timeNs) {
    boolean first = reign.endPosition == 0;
    if (first) {
      onStopped(position);
      reign = new Reign(reign.epoch, reign.site, reign.stopPosition, position, timeNs);
    }
    for (Input.Declare one : declared.values()) {
      Order intent = OrderBytes.read(one.order());
      if (one.epoch() >= account.epoch
          && ((first && intent.id > account.trackOf(intent).seenId)
              || isUndeclared(account, intent))) {
        doubtful.put(intent.id, one.order());
      }
    }
    declared.values().removeIf(one -> one.epoch() <= account.epoch);
    return first;
  }

  public void onLogged(int series, long id) {
    for (int i = 0; i < undeclared.size(); i++) {
      undeclared.get(i).remove(series, id);
    }
  }

  /** All that the emitter sent before an early write is logged too. */
  void onWrittenEarly(Account account, Order intent) {
    account.see(intent);
    onLogged(account.series, intent.id);
    doubtful
        .headMap(intent.id, true)
        .values()
        .removeIf(one -> !isUndeclared(account, OrderBytes.read(one)));
  }

  private boolean isUndeclared(Account account, Order intent) {
    return undeclared.stream().anyMatch(ids -> ids.has(account, intent));
  }

  boolean isUndeclared(long connection, int series, long id) {
    return undeclared.stream()
        .anyMatch(ids -> ids.span.connection() == connection && ids.has(series, id));
  }

  public void onCancel(CancelScope scope) {
    cancelled = scope.compareTo(cancelled) > 0 ? scope : cancelled;
  }

  public void begin(long epoch, Site site) {
    reign = new Reign(epoch, site, 0, 0, 0);
    doubtful.clear();
    cancelled = CancelScope.NONE;
  }
}
