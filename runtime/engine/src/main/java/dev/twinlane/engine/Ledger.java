package dev.twinlane.engine;

import dev.twinlane.engine.orders.Intents;
import dev.twinlane.engine.orders.OpenOrders;
import dev.twinlane.engine.orders.Positions;
import dev.twinlane.state.Memory;
import dev.twinlane.wire.Deployment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The runtime's part of a replica's memory. The strategy's own state follows it. */
public final class Ledger {
  final Memory memory;
  public final SubscribedSymbols subscription;
  public final ReplicaFields standing;
  final Timers timers;
  public final Positions positions;

  /** By symbol, the last price as of {@link Runner#flush}, or 0. */
  final Region prices;

  public final Intents intents;
  public final OpenOrders orders;

  private final List<Region> regions = new ArrayList<>();
  private long usedBytes;

  Ledger(Deployment deployment, Memory memory) {
    Deployment.Limits limits = deployment.limits();
    this.memory = memory;
    subscription = new SubscribedSymbols(deployment);
    standing = new ReplicaFields(take(ReplicaFields.WORDS));
    usedBytes += DeploymentRecord.words(deployment) * Long.BYTES;
    timers = new Timers(take(Timers.WORDS));
    int symbols = deployment.symbols().length;
    positions = new Positions(take(Positions.words(symbols)));
    prices = take(symbols);
    intents =
        new Intents(take(Intents.words(limits.outboxIntents())), deployment.strategy(), standing);
    orders = new OpenOrders(take(OpenOrders.words(limits.openOrders())), positions);
  }

  static long bytes(Deployment deployment) {
    Deployment.Limits limits = deployment.limits();
    return Long.BYTES
        * (ReplicaFields.WORDS
            + DeploymentRecord.words(deployment)
            + Timers.WORDS
            + Positions.words(deployment.symbols().length)
            + deployment.symbols().length
            + Intents.words(limits.outboxIntents())
            + OpenOrders.words(limits.openOrders()));
  }

  /** Fills a zeroed ledger from one with the same limits and no other symbols. */
  void copyFrom(Ledger other) {
    for (int i = 0; i < regions.size(); i++) {
      Region.copy(other.regions.get(i), regions.get(i));
    }
  }

  /** Puts other start-of-day positions in the place of those booked so far. */
  void carry(List<Deployment.Carried> before, List<Deployment.Carried> after) {
    Set<Deployment.Carried> unchanged = new HashSet<>(before);
    unchanged.retainAll(new HashSet<>(after));
    before.stream().filter(held -> !unchanged.contains(held)).forEach(held -> book(held, -1));
    after.stream().filter(held -> !unchanged.contains(held)).forEach(held -> book(held, 1));
  }

  private void book(Deployment.Carried held, int sign) {
    positions.book(subscription.symbol(held.symbol()), sign * held.quantity(), held.price());
  }

  private Region take(long words) {
    Region region = new Region(memory, usedBytes, words);
    usedBytes += words * Long.BYTES;
    regions.add(region);
    return region;
  }
}
