package dev.twinlane.engine;

import dev.twinlane.state.Memory;
import dev.twinlane.wire.Deployment;

/** The runtime's part of a replica's memory. The strategy's own state follows it. */
final class Ledger {
  final Memory memory;
  final Subscription subscription;
  final Standing standing;
  final Timers timers;
  final Positions positions;
  final Intents intents;
  final OpenOrders orders;

  private long usedBytes;

  Ledger(Deployment deployment, Memory memory) {
    Deployment.Limits limits = deployment.limits();
    this.memory = memory;
    subscription = new Subscription(deployment);
    standing = new Standing(take(Standing.WORDS));
    timers = new Timers(take(Timers.WORDS));
    positions = new Positions(take(Positions.words(deployment.symbols().length)));
    intents =
        new Intents(take(Intents.words(limits.outboxIntents())), deployment.strategy(), standing);
    orders = new OpenOrders(take(OpenOrders.words(limits.openOrders())), positions);
  }

  static long bytes(Deployment deployment) {
    Deployment.Limits limits = deployment.limits();
    return Long.BYTES
        * (Standing.WORDS
            + Timers.WORDS
            + Positions.words(deployment.symbols().length)
            + Intents.words(limits.outboxIntents())
            + OpenOrders.words(limits.openOrders()));
  }

  private Region take(long words) {
    Region region = new Region(memory, usedBytes, words);
    usedBytes += words * Long.BYTES;
    return region;
  }
}
