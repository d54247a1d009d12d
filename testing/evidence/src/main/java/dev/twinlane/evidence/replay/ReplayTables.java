package dev.twinlane.evidence.replay;

import dev.twinlane.engine.Replica;
import dev.twinlane.engine.TickRation;
import dev.twinlane.evidence.Run;
import dev.twinlane.evidence.Table;
import dev.twinlane.output.Spelling;
import dev.twinlane.output.TableWriter;
import dev.twinlane.replay.IntentLedger;
import dev.twinlane.replay.ReplayGroup;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Sequences;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The files that the fresh replay writes. */
public final class ReplayTables implements Closeable {
  final TableWriter lanes;
  private final TableWriter days;
  private final TableWriter halts;
  private final TableWriter grants;
  private final TableWriter reasons;
  private final TableWriter strategies;
  private final TableWriter rations;
  private final TableWriter intents;
  private final TableWriter roots;
  private final TableWriter hashes;
  private final Run run;
  private final Map<Integer, Deployment> deployments = new TreeMap<>();
  private final Map<Integer, Long> lastHashPosition = new HashMap<>();

  public ReplayTables(Run run, Path directory) throws IOException {
    this.run = run;
    lanes = Table.LANES.writerIn(directory);
    days = Table.DAYS.writerIn(directory);
    halts = Table.HALTS.writerIn(directory);
    grants = Table.GRANTS.writerIn(directory);
    reasons = Table.GRANT_REASONS.writerIn(directory);
    rations = Table.RATIONS.writerIn(directory);
    strategies = Table.STRATEGIES.writerIn(directory);
    intents = Table.INTENTS.writerIn(directory);
    roots = Table.ROOTS.writerIn(directory);
    hashes = Table.REPLAY_HASHES.writerIn(directory);
  }

  void learn(Deployment deployment) {
    deployments.putIfAbsent(deployment.strategy(), deployment);
  }

  public Collection<Deployment> deployments() {
    return deployments.values();
  }

  /** Returns a strategy's name, or its number if the log never deployed it. */
  public String name(int strategy) {
    Deployment deployment = deployments.get(strategy);
    return deployment == null ? "#" + strategy : deployment.name();
  }

  /** A strategy that is not in {@code movedTo} is on the worker that it was deployed to. */
  void grant(Entry.Grant grant, long epoch, Map<Integer, Integer> movedTo) {
    Deployment deployment = deployments.get(grant.strategy());
    int worker =
        movedTo.getOrDefault(grant.strategy(), deployment == null ? 0 : deployment.worker());
    grants.row(name(grant.strategy()), epoch, grant.site().label(), worker);
    reasons.row(name(grant.strategy()), epoch, grant.reason().label());
  }

  void session(int lane, long position, Entry.Session session) {
    days.row(
        lane,
        Sequences.day(session.feedSequence()),
        session.open() ? "open" : "close",
        position,
        session.timeNs() - run.openNs());
  }

  void halt(int lane, long position, Entry.Halt halt, long timeNs) {
    halts.row(lane, halt.strategy(), position, timeNs - run.openNs());
  }

  /** Writes the intents and hashes that a replica has ready. */
  void drain(ReplayGroup.Member member, boolean logEnded) {
    Deployment deployment = member.replica().deployment();
    member.intents().drain(logEnded, line -> intent(deployment, line));
    member
        .hashByPosition()
        .forEach(
            (position, hash) -> {
              if (!position.equals(lastHashPosition.put(deployment.strategy(), position))) {
                hashes.row(deployment.name(), position, hash);
              }
            });
    member.hashByPosition().clear();
  }

  private void intent(Deployment deployment, IntentLedger.Line line) {
    Order order = line.order;
    if (order.kind != Order.Kind.NEW) {
      roots.row(orderId(deployment, order.id), orderId(deployment, order.rootId));
    }
    intents.row(
        deployment.name(),
        orderId(deployment, order.id),
        OrderIds.position(order.id),
        OrderIds.ordinal(order.id),
        Spelling.of(order.kind),
        run.symbol(order.symbol),
        Spelling.of(order.side),
        order.quantity,
        order.price,
        Spelling.of(order.cause),
        order.causeTimeNs - run.openNs(),
        line.maxAgeNs() == Order.NEVER_EXPIRES ? "" : (Object) line.maxAgeNs(),
        line.outcome());
  }

  private String orderId(Deployment deployment, long id) {
    return OrderIds.text(
        OrderIds.series(run.clusterId(), deployment.series()),
        deployment.lane(),
        deployment.strategy(),
        id);
  }

  void strategy(Replica replica, long finalPosition) {
    Deployment deployment = replica.deployment();
    strategies.row(
        deployment.name(),
        deployment.lane(),
        deployment.worker(),
        replica.memory().bytes(),
        finalPosition,
        replica.fault(),
        replica.contradiction());
    TickRation ration = replica.ration();
    if (ration.heldTicks() > 0) {
      rations.row(deployment.name(), ration.heldTicks(), ration.skippedTicks());
    }
  }

  @Override
  public void close() throws IOException {
    for (TableWriter table :
        List.of(lanes, days, halts, grants, reasons, strategies, rations, intents, roots, hashes)) {
      table.close();
    }
  }
}
