package dev.twinlane.node.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.twinlane.engine.ReplicaFields;
import dev.twinlane.state.Block;
import dev.twinlane.state.Memory;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import org.junit.jupiter.api.Test;

/** State that is known or suspected to be wrong sends nothing. */
class WrongStateTest {
  private final Surroundings rig = new Surroundings();

  @Test
  void noOrderThatAFlippedBitHasTouchedLeaves() {
    rig.fenced(rig.grant());
    long first = rig.tick(1, 0);
    Block block = rig.replica.memory().retain();
    long lastSavedId = (long) ReplicaFields.Field.LAST_SAVED_ID.ordinal() * Long.BYTES;
    block.put(lastSavedId, block.get(lastSavedId) ^ (1 << 2));
    block.release();
    long second = rig.tick(1, 0);
    assertThat(rig.sent).containsExactly(first);
    assertThat(rig.world.node(Surroundings.WORKER).alarms())
        .anyMatch(alarm -> alarm.contains("flipped"));

    rig.runMs(20);
    rig.outcome(Report.Type.ACCEPTED, rig.fences.get(0), first);
    rig.publish();
    rig.runMs(20);
    rig.fenced(rig.grant());
    assertThat(rig.sent).as("sent by the replica that was rebuilt").containsExactly(first, second);
  }

  @Test
  void contradictedReplicaCancelsTheWrongOrderOnceItsTwinHasAgreed() {
    rig.log.add(new Entry.Rules(Entry.Rules.LATEST, 0));
    rig.grantToTwinAheadOfTheStream();
    long twins = rig.log.lastPosition();
    long id = rig.tick(1, 0);
    rig.intent(id).quantity += 1024;
    rig.outcome(Report.Type.ACCEPTED, twins, id);
    rig.log.add(new Entry.Clock(rig.world.nowNs(), 0, 0));
    rig.fenced(rig.grant());
    assertThat(rig.sent).isEmpty();

    rig.agree();
    rig.fenced(rig.grant());
    assertThat(rig.sent)
        .singleElement()
        .extracting(rig::intent)
        .matches(order -> order.kind == Order.Kind.CANCEL && order.rootId == id);
  }

  @Test
  void rebuildThatLacksMemoryForTwoGivesUpTheFormerReplica() {
    rig.tick(1, 0);
    Memory former = rig.replica.memory();
    rig.onDeclare =
        () -> {
          if (!isFreed(former)) {
            throw new OutOfMemoryError("Java heap space");
          }
        };
    rig.rebuild = rig.log.add(new Entry.Rebuild(0));
    rig.publish();
    rig.runMs(1000);
    assertThat(rig.replica.memory()).isNotSameAs(former);
  }

  private static boolean isFreed(Memory memory) {
    return catchThrowable(() -> memory.getLong(0)) != null;
  }
}
