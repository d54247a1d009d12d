package dev.twinlane.engine.orders;

import dev.twinlane.engine.Ledger;
import dev.twinlane.engine.Rule;
import dev.twinlane.engine.Runner;
import dev.twinlane.wire.AuditEntry.Rebooked;
import dev.twinlane.wire.Deployment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The changes of a replica's positions that are no fills, until the log has them. They are no part
 * of its state, so no snapshot is taken while one waits.
 */
public final class Rebookings {
  private static final int LINES_AN_ENTRY = 1024;

  private final Ledger ledger;
  private final int strategy;
  private Queue<Rebooked> unlogged = new ConcurrentLinkedQueue<>();
  private @Nullable Rebooked last;

  public Rebookings(Ledger ledger, int strategy) {
    this.strategy = strategy;
    this.ledger = ledger;
  }

  /** Any thread may call it. */
  public Optional<Rebooked> oldestUnlogged() {
    return Optional.ofNullable(unlogged.peek());
  }

  /** Returns whether it is now another's turn. */
  public boolean onLogged(Rebooked logged) {
    boolean awaited = !unlogged.isEmpty() && !unlogged.element().isAfter(logged);
    while (!unlogged.isEmpty() && !unlogged.element().isAfter(logged)) {
      unlogged.remove();
    }
    return awaited && !unlogged.isEmpty();
  }

  /** Goes on for the replica that a change has replaced. */
  public void continueFrom(Rebookings former) {
    unlogged = former.unlogged;
  }

  /** Returns the shares held, by the symbols' indexes. */
  public long[] holdings() {
    return IntStream.range(0, ledger.subscription.symbolCount())
        .mapToLong(ledger.positions::held)
        .toArray();
  }

  /** Notes how the holdings differ from those {@code before}, with the prices that were given. */
  public void noteAll(
      Runner runner, Rebooked.Kind kind, long[] before, List<Deployment.Carried> given) {
    Map<Integer, Long> prices =
        given.stream()
            .collect(Collectors.toMap(Deployment.Carried::symbol, Deployment.Carried::price));
    List<Rebooked.Line> lines = new ArrayList<>();
    for (int symbol = 0; symbol < ledger.subscription.symbolCount(); symbol++) {
      long held = ledger.positions.held(symbol);
      long shares = held - (symbol < before.length ? before[symbol] : 0);
      int id = ledger.subscription.symbolId(symbol);
      if (shares != 0) {
        lines.add(new Rebooked.Line(id, shares, held, prices.getOrDefault(id, 0L)));
      }
    }
    for (int from = 0; from < lines.size(); from += LINES_AN_ENTRY) {
      add(runner, kind, lines.subList(from, Math.min(lines.size(), from + LINES_AN_ENTRY)));
    }
  }

  /** Notes shares that have just been added to one position. */
  void note(Runner runner, Rebooked.Kind kind, int symbol, long shares, long price) {
    if (shares != 0) {
      int id = ledger.subscription.symbolId(symbol);
      add(
          runner,
          kind,
          List.of(new Rebooked.Line(id, shares, ledger.positions.held(symbol), price)));
    }
  }

  private void add(Runner runner, Rebooked.Kind kind, List<Rebooked.Line> lines) {
    if (ledger.fields.follows(Rule.REBOOKINGS_LOGGED)) {
      long position = runner.cursor().position;
      int part = last != null && last.position() == position ? last.part() + 1 : 0;
      last = new Rebooked(strategy, position, part, runner.timeNs(), kind, List.copyOf(lines));
      unlogged.add(last);
    }
  }
}
