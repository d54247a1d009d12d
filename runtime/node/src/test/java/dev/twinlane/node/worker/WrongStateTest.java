package dev.twinlane.node.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.twinlane.engine.Ledger;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.ReplicaFields;
import dev.twinlane.fakes.KnownBug;
import dev.twinlane.fakes.Observer;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Names;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.BooksMessage;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.state.Lines;
import dev.twinlane.state.Memory;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Submission;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** State that is known or suspected to be wrong sends nothing. */
class WrongStateTest {
  private final WorkerRig rig = new WorkerRig();

  @Test
  void noOrderThatAFlippedBitHasTouchedLeaves() {
    rig.fenced(rig.grant());
    long first = rig.tick(1, 0);
    Lines lines = rig.replica.memory().retain();
    long lastSavedId = (long) ReplicaFields.Field.LAST_SAVED_ID.slot() * Long.BYTES;
    lines.put(lastSavedId, lines.get(lastSavedId) ^ (1 << 2));
    lines.release();
    long second = rig.tick(1, 0);
    assertThat(rig.sent).containsExactly(first);
    assertThat(rig.world.node(WorkerRig.WORKER).alarms())
        .anyMatch(alarm -> alarm.contains("flipped"));

    rig.runMs(20);
    rig.outcome(Report.Type.ACCEPTED, rig.fences.get(0), first);
    rig.publish();
    rig.runMs(20);
    rig.fenced(rig.grant());
    assertThat(rig.sent).as("sent by the replica that was rebuilt").containsExactly(first, second);
  }

  @Test
  void twoFlippedBitsInOneWordAreFoundBeforeItsOrderLeaves() {
    long price = 777_777;
    rig.tick(price, 0);
    Lines lines = rig.replica.memory().retain();
    for (long at = 0; at < rig.replica.bytes(); at += Long.BYTES) {
      if (lines.get(at) == price) {
        lines.put(at, price ^ 0b11);
      }
    }
    lines.release();
    rig.fenced(rig.grant());
    assertThat(rig.sent).as("sent by the spoiled replica").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void orderWithAFlipInEitherRunLeavesOnlyOnceItIsRight(int struckRun) {
    beginUnderTheLatestRules();
    AtomicInteger runs = new AtomicInteger();
    rig.quantity = () -> runs.incrementAndGet() == struckRun ? 100 ^ 1024 : 100;
    rig.tick(1, 0);
    assertThat(rig.sent).as("sent by the spoiled replica").isEmpty();

    rig.runMs(20);
    rig.fenced(rig.grant());
    assertThat(rig.sentQuantities).containsExactly(100L);
    assertThat(rig.replica.log().lines()).hasSize(1);
    assertThat(rig.world.node(WorkerRig.WORKER).alarms())
        .singleElement()
        .matches(alarm -> alarm.contains("two runs of onTick differed"));
  }

  @Test
  void secondRunThatThrowsIsNotTheStrategysFault() {
    beginUnderTheLatestRules();
    AtomicInteger runs = new AtomicInteger();
    rig.quantity = () -> 100 / (runs.incrementAndGet() == 2 ? 0 : 1);
    rig.tick(1, 0);
    assertThat(rig.sent).isEmpty();

    rig.runMs(20);
    rig.fenced(rig.grant());
    assertThat(rig.sentQuantities).containsExactly(100L);
  }

  @Test
  void codeWhoseRunsAlwaysDifferIsNotRebuiltForEver() {
    beginUnderTheLatestRules();
    AtomicInteger hidden = new AtomicInteger();
    rig.onDeclare = () -> hidden.set(0);
    rig.quantity = hidden::incrementAndGet;
    rig.tick(1, 0);
    rig.runMs(400);
    rig.tick(1, 0);
    rig.fenced(rig.grant());
    assertThat(rig.replica.damage()).isEmpty();
    assertThat(rig.sentQuantities).endsWith(2L);
    assertThat(rig.world.node(WorkerRig.WORKER).alarms())
        .anyMatch(alarm -> alarm.contains("keeps hidden state"));
  }

  @Test
  void orderThatChangesOnItsWayOutIsRefused() {
    beginUnderTheLatestRules();
    rig.world.observe(
        new Observer() {
          @Override
          public void onReceive(Route route, DirectBuffer buffer, int offset, int length) {
            if (route.to().equals(Names.EXCHANGE) && Codec.tag(buffer, offset) == Submission.TAG) {
              Submission flipped = new Submission();
              flipped.read(buffer, offset, length);
              flipped.order.quantity ^= 1024;
              flipped.write(new UnsafeBuffer(buffer), offset);
            }
          }
        });
    rig.tick(1, 0);
    assertThat(rig.sent).isEmpty();
    assertThat(rig.world.node(Names.EXCHANGE).alarms()).anyMatch(alarm -> alarm.contains("seal"));
  }

  /** Both runs read the same wrong value, as they would of a parameter or a tick in a queue. */
  @Test
  @ExpectedToFail(
      value = "ST1: a flip that stays on the heap strikes both runs, so a wrong order can leave",
      withExceptions = KnownBug.class)
  void lastingFlipInAStrategysFieldSendsNoWrongOrder() {
    beginUnderTheLatestRules();
    rig.quantity = () -> 100;
    rig.tick(1, 0);
    rig.quantity = () -> 100 ^ 1024;
    rig.tick(1, 0);
    KnownBug.shows(
        "[100L, 1124L] to contain only", () -> assertThat(rig.sentQuantities).containsOnly(100L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedOutboxCostsItsReplicaAndNotTheWorker(boolean foundByAReport) {
    long id = rig.tick(1, 0);
    Replica spoiled = rig.replica;
    Lines lines = spoiled.memory().retain();
    for (long at = 0; at < spoiled.bytes(); at += Long.BYTES) {
      if (lines.get(at) == id && lines.get(at - Long.BYTES) == 1) {
        lines.put(at - Long.BYTES, 1 << 30); // how many rows its table has
      }
    }
    lines.release();
    if (foundByAReport) {
      rig.outcome(Report.Type.REJECTED, 0, id);
      rig.publish();
    } else {
      rig.fenced(rig.grant());
    }
    rig.tick(1, 0);
    rig.runMs(20);
    assertThat(rig.replica).isNotSameAs(spoiled);
  }

  private void beginUnderTheLatestRules() {
    rig.log.add(new Entry.Rules(Entry.Rules.LATEST, 0));
    rig.fenced(rig.grant());
  }

  static Stream<AdminMessage> questions() {
    return Stream.of(
        new BooksMessage.GetInventories(0),
        new BooksMessage.GetValuations(0),
        new DeployMessage.Describe(0),
        new StatusMessage.GetStatus(true));
  }

  @ParameterizedTest
  @MethodSource("questions")
  void noAnswerThatAFlippedBitHasTouchedLeaves(AdminMessage question) {
    rig.tick(1, 0);
    assertThat(rig.ask(question)).matches(WrongStateTest::showsAReplica);
    Memory memory = rig.replica.memory();
    Lines lines = memory.retain();
    long head = Ledger.tailOffset(rig.replica.deployment()) - rig.replica.deployment().stateBytes();
    for (long at = 0; at < head; at += Long.BYTES) {
      lines.put(at, lines.get(at) ^ (1 << 4));
    }
    lines.release();
    assertThat(showsAReplica(rig.ask(question))).isFalse();
  }

  private static boolean showsAReplica(AdminMessage answer) {
    return answer instanceof BooksMessage.Books
        || (answer instanceof BooksMessage.Inventories page && !page.inventories().isEmpty())
        || (answer instanceof BooksMessage.Valuations sums && !sums.valuations().isEmpty())
        || (answer instanceof StatusMessage.WorkerStatus status && !status.replicas().isEmpty());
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

  @Test
  void rebuildThatLacksMemoryForAChangeGivesUpTheFormerReplica() {
    rig.tick(1, 0);
    Deployment larger = rig.replica.deployment().with(draft -> draft.stateBytes = 4096);
    rig.log.add(new Entry.Change(Entry.Change.Action.REVISE, larger, 1, ""));
    rig.publish();
    rig.tick(1, 0);
    Memory former = rig.replica.memory();
    AtomicInteger declared = new AtomicInteger();
    rig.onDeclare =
        () -> {
          if (declared.incrementAndGet() > 1 && !isFreed(former)) {
            throw new OutOfMemoryError("Java heap space");
          }
        };
    rig.rebuild = rig.log.add(new Entry.Rebuild(0));
    rig.publish();
    rig.runMs(1000);
    assertThat(rig.replica.memory()).isNotSameAs(former);
    assertThat(rig.replica.deployment().stateBytes()).isEqualTo(4096);
  }

  private static boolean isFreed(Memory memory) {
    return catchThrowable(() -> memory.getLong(0)) != null;
  }
}
