package dev.twinlane.state.snapshot;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.state.Memory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Stands in for a worker: owns a {@link Snapshots} and one strategy, and records what it hears. */
public final class Owner implements Agent, Stateful, Snapshots.Listener {
  static final int STRATEGY = 7;

  final Snapshots snapshots;
  final List<List<Long>> held = new ArrayList<>();
  final List<Optional<Snapshots.Restored>> restored = new ArrayList<>();
  Memory memory;
  long position;
  long trusted;
  int damages;

  /** How many entries each poll applies. */
  int entriesPerPoll;

  Owner(Environment environment, Snapshots.Config config, long bytes) {
    snapshots = new Snapshots(environment, config, this);
    memory = new Memory(bytes);
  }

  public static long anyOffset(Memory memory, RandomGenerator random) {
    return random.nextLong(memory.bytes() / Long.BYTES) * Long.BYTES;
  }

  /** Applies entries, each of which writes one word that depends on its position alone. */
  static void apply(Memory memory, long after, long through) {
    for (long entry = after + 1; entry <= through; entry++) {
      memory.putLong(anyOffset(memory, new SplittableRandom(entry)), entry);
    }
  }

  void advance(long entries) {
    apply(memory, position, position + entries);
    position += entries;
  }

  /** Carries on from a snapshot. */
  void adopt(Snapshots.Restored snapshot) {
    memory = snapshot.memory();
    position = snapshot.position();
    snapshots.track(this);
  }

  List<Long> lastHeld() {
    return held.isEmpty() ? List.of(0L, 0L) : held.get(held.size() - 1);
  }

  @Override
  public long poll(long nowNs) {
    advance(entriesPerPoll);
    return snapshots.poll(nowNs);
  }

  @Override
  public int strategy() {
    return STRATEGY;
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public Memory memory() {
    return memory;
  }

  @Override
  public void onHeld(int strategy, long older, long newer, long newestTrusted) {
    trusted = newestTrusted;
    if (held.isEmpty() || !lastHeld().equals(List.of(older, newer))) {
      held.add(List.of(older, newer));
    }
  }

  @Override
  public void onDamaged(int strategy) {
    damages++;
  }
}
