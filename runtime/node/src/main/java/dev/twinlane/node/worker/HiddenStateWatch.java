package dev.twinlane.node.worker;

import dev.twinlane.engine.Replica;
import dev.twinlane.io.About;
import dev.twinlane.io.Background;
import dev.twinlane.io.Environment;
import dev.twinlane.node.admin.PendingHalts;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Halts a strategy whose code changes what it made during set-up. No snapshot holds that, so its
 * replicas would differ after the next restart. Until then they agree, and an upgrade loses
 * nothing.
 */
final class HiddenStateWatch {
  private static final long EVERY_NS = 250_000_000;

  /** Large tables are looked at less often, so that the watch takes about 1% of a core. */
  private static final int REST_FOR_WORK = 100;

  private static final String OPERATOR = "twinlane";

  private final Environment environment;
  private final Background background;
  private final Consumer<Entry.Halt> halt;
  private long lookAtNs;

  private record Look(ReplicaSlot slot, Replica replica) {}

  private record Finding(Look look, String problem) {}

  HiddenStateWatch(Environment environment, Consumer<Entry.Halt> halt) {
    this.environment = environment;
    this.halt = halt;
    background = environment.bulkBackground("watch");
  }

  void poll(List<ReplicaSlot> slots, long nowNs) {
    if (nowNs < lookAtNs) {
      return;
    }
    lookAtNs = nowNs + EVERY_NS;
    List<Look> looks = new ArrayList<>();
    for (ReplicaSlot slot : slots) {
      Replica replica = slot.tracked == null ? null : slot.tracked.replica();
      if (replica != null && replica.hasSetUpObjects() && !slot.hidesState) {
        looks.add(new Look(slot, replica));
      }
    }
    if (!looks.isEmpty()) {
      lookAtNs = Long.MAX_VALUE;
      background.submit(() -> findings(looks), found -> act(found, nowNs));
    }
  }

  private static List<Finding> findings(List<Look> looks) {
    try {
      return looks.stream()
          .flatMap(look -> look.replica.hiddenState().map(what -> new Finding(look, what)).stream())
          .toList();
    } catch (OutOfMemoryError noRoomToLook) {
      return List.of();
    }
  }

  private void act(List<Finding> findings, long startNs) {
    long nowNs = environment.nowNs();
    lookAtNs = nowNs + Math.max(EVERY_NS, REST_FOR_WORK * (nowNs - startNs));
    for (Finding finding : findings) {
      Deployment deployment = finding.look.replica.deployment();
      finding.look.slot.hidesState = true;
      environment.alarm(About.named(deployment.name()), deployment.name() + " " + finding.problem);
      // Both twins, in all their lives, give one halt for this code, so a lifting of it lasts.
      // Code that comes back, as by a rollback, gets a new one.
      long from = finding.look.replica.codeFrom();
      String code =
          deployment.name()
              + " "
              + deployment.jarHash()
              + " "
              + deployment.className()
              + (from == 0 ? "" : " " + from);
      long id =
          UUID.nameUUIDFromBytes(code.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits();
      String reason = PendingHalts.fitReason("it " + finding.problem);
      halt.accept(new Entry.Halt(id, deployment.name(), true, OPERATOR, reason));
    }
  }
}
