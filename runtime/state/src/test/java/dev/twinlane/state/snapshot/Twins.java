package dev.twinlane.state.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Names;
import dev.twinlane.state.Memory;
import java.util.Optional;

/** Two sites' workers in a fake world, and the steps that tests share. */
final class Twins {
  static final String NORTH = "north.worker1";
  static final String SOUTH = "south.worker1";
  static final String SLOT_A = "strategy-7-a.snapshot";
  static final String SLOT_B = "strategy-7-b.snapshot";
  static final long LIMIT_NS = 60 * World.SECOND_NS;
  static final long BYTES_PER_SECOND = 10 << 20;

  final World world;
  final long bytes;
  int clusterId = 1;
  long intervalNs = Long.MAX_VALUE;

  Twins(long seed, long bytes) {
    world = new World(seed);
    this.bytes = bytes;
  }

  FakeEndpoint<Owner> start(String node) {
    String twin = Names.endpoint(node.equals(NORTH) ? SOUTH : NORTH, 0);
    return world.start(
        Names.endpoint(node, 0),
        env ->
            new Owner(
                env, new Snapshots.Config(clusterId, twin, intervalNs, BYTES_PER_SECOND), bytes));
  }

  /** Starts a worker that has snapshots at the given positions, all trusted but the last. */
  FakeEndpoint<Owner> startWith(String node, long... positions) {
    FakeEndpoint<Owner> worker = start(node);
    worker.call(owner -> owner.snapshots.track(owner));
    for (long position : positions) {
      snapshotAt(worker, position);
    }
    return worker;
  }

  /** Starts a worker whose snapshots are all trusted. */
  FakeEndpoint<Owner> startTrusting(String node, long... positions) {
    FakeEndpoint<Owner> worker = startWith(node, positions);
    worker.call(owner -> owner.snapshots.trust(Owner.STRATEGY, owner.position, Proof.TWINS));
    world.runUntil(() -> worker.agent().trusted == worker.agent().position, LIMIT_NS);
    return worker;
  }

  /** Trusts the state so far, moves on to {@code position} and asks for a snapshot. */
  void beginSnapshotAt(FakeEndpoint<Owner> worker, long position) {
    worker.call(
        owner -> {
          owner.snapshots.trust(Owner.STRATEGY, owner.position, Proof.TWINS);
          owner.advance(position - owner.position);
          owner.snapshots.takeAll();
        });
  }

  void snapshotAt(FakeEndpoint<Owner> worker, long position) {
    beginSnapshotAt(worker, position);
    world.runUntil(() -> worker.agent().lastHeld().get(1) >= position, LIMIT_NS);
  }

  void beginRestore(FakeEndpoint<Owner> worker, long min, boolean trustedOnly, boolean askTwin) {
    Snapshots.Wanted wanted = new Snapshots.Wanted(Owner.STRATEGY, min, trustedOnly, askTwin);
    worker.call(owner -> owner.snapshots.restore(wanted, owner.restored::add));
  }

  /** Waits for a restore, checks it word by word, tracks it and returns its position, or 0. */
  long awaitRestore(FakeEndpoint<Owner> worker) {
    world.runUntil(() -> !worker.agent().restored.isEmpty(), LIMIT_NS);
    Optional<Snapshots.Restored> result = worker.agent().restored.remove(0);
    if (result.isEmpty()) {
      return 0;
    }
    Memory actual = result.get().memory();
    Memory expected = new Memory(bytes);
    Owner.apply(expected, 0, result.get().position());
    long wrongWords = 0;
    for (long at = 0; at + Long.BYTES <= bytes; at += Long.BYTES) {
      wrongWords += actual.getLong(at) == expected.getLong(at) ? 0 : 1;
    }
    assertThat(wrongWords).isZero();
    assertThat(actual.hash()).isEqualTo(expected.hash());
    expected.free();
    worker.call(owner -> owner.adopt(result.get()));
    return result.get().position();
  }

  long restore(FakeEndpoint<Owner> worker, boolean askTwin) {
    beginRestore(worker, 0, false, askTwin);
    return awaitRestore(worker);
  }

  /** Cuts the power, starts again and restores from the node's own disk. */
  long rebootAndRestore(FakeEndpoint<Owner> worker) {
    worker.node().powerLoss();
    worker.node().restart();
    return restore(worker, false);
  }
}
