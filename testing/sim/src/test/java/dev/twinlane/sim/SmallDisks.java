package dev.twinlane.sim;

import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_LOG;

import dev.twinlane.fakes.FakeVolume;
import dev.twinlane.io.Disk;
import java.util.List;

/** Log nodes whose data disks hold a few seconds of log. */
final class SmallDisks {
  static final List<String> LOGS = List.of(NORTH_LOG, SOUTH_LOG);
  static final long DISK_BYTES = 768 << 10;

  private SmallDisks() {}

  /** Returns a script whose disks shrank once its log had been trimmed. */
  static Script onSmallDisks(Setting setting) {
    Script script = new Script(setting);
    script.runUntil(() -> script.count("log trimmed") > 0);
    shrinkDisks(script);
    return script;
  }

  static void shrinkDisks(Script script) {
    LOGS.forEach(log -> script.node(log).data().setCapacityBytes(DISK_BYTES));
  }

  /**
   * Makes a log node's disk hold a copy of each strategy's snapshot and one more, beside its log.
   */
  static void addRoomForCopies(Script script, String log) {
    long eachBytes = script.lane(log).strategies().get(0).stateBytes() + 2 * Disk.BLOCK_BYTES;
    script.node(log).data().setCapacityBytes(DISK_BYTES + (Setting.KINDS.size() + 1) * eachBytes);
  }

  static void fillArchives(Script script) {
    LOGS.forEach(log -> fill(script.node(log).archive()));
  }

  static void fill(FakeVolume volume) {
    volume.setCapacityBytes(volume.usedBytes() + 1);
  }

  /** Runs on, and returns how many orders were sent meanwhile. */
  static int ordersIn(Script script, long durationMs) {
    long fromNs = script.nowNs();
    script.runMs(durationMs);
    return script.tap.sentSince(fromNs).size();
  }
}
