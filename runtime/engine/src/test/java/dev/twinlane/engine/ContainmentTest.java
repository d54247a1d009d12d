package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.api.Context;
import dev.twinlane.api.LongArray;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Ticket;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Site;
import dev.twinlane.state.Memory;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ContainmentTest {
  private static int recurse(int depth) {
    return depth < 0 ? 0 : 1 + recurse(depth + 1);
  }

  /** Runs a bug after a write, an order and a timer, and returns the rig once they are undone. */
  private static Rig faultedBy(BiConsumer<Rig, Context> bug) {
    Rig rig = new Rig();
    Order earlier = rig.buy(5);
    rig.tick(
        context -> {
          rig.state.set(0, 42);
          context.sell(1, 1, 5);
          context.cancel(earlier.id);
          context.setTimer(0, 0);
          bug.accept(rig, context);
        });
    rig.clock(9_000);
    rig.tick(context -> rig.heard.add("tick"));
    assertThat(rig.heard).isEmpty();
    assertThat(rig.state.get(0)).isZero();
    // The cancel is the runtime's own, for the fault.
    assertThat(rig.intents)
        .extracting(order -> order.cause)
        .containsExactly(Order.Cause.TICK, Order.Cause.COMMAND);
    assertThat(rig.outbox())
        .extracting(order -> order.rootId)
        .containsExactly(earlier.id, earlier.id);
    assertThat(rig.replica.openOrderCount()).isEqualTo(1);
    assertThat(rig.standingChanges).isEqualTo(1);
    assertThat(rig.replayer.deliveries()).isEqualTo(2);
    Replica resumed = TestLog.resumeCopy(rig.replica, new Strategy() {});
    assertThat(resumed.fault()).isEqualTo(rig.replica.fault());
    assertThat(resumed.hash()).isEqualTo(rig.replica.hash());
    return rig;
  }

  @Test
  void anEventThatThrowsLeavesNothingBehind() {
    Rig rig = faultedBy((r, context) -> r.state.get(4));
    assertThat(rig.replica.fault())
        .isEqualTo("onTick at position 3 threw java.lang.IndexOutOfBoundsException");
    assertThat(rig.replica.faultCause()).containsInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void aStackOverflowFaultsBothReplicasAlikeThoughTheirStacksDiffer() {
    Rig first = faultedBy((r, context) -> r.state.set(1, recurse(0)));
    Rig second =
        faultedBy((r, context) -> List.of(0).forEach(depth -> r.state.set(1, recurse(depth))));
    assertThat(first.replica.fault()).contains("StackOverflowError");
    assertThat(first.replica.hash()).isEqualTo(second.replica.hash());
  }

  @Test
  void catchingTheWriteBudgetDoesNotSaveTheEvent() {
    Rig rig =
        faultedBy(
            (r, context) -> {
              try {
                IntStream.range(0, 100_000).forEach(i -> r.state.set(1, i));
              } catch (RuntimeException e) {
                r.outcomes.add("swallowed");
              }
            });
    assertThat(rig.replica.fault()).endsWith("took more than 65536 writes");
  }

  @Test
  void fillsAreBookedWhenTheirCallbackThrowsAndAfterwards() {
    Rig rig = new Rig();
    Order order = rig.buy(10);
    Order second = rig.buy(1);
    rig.report(Report.Type.ACCEPTED, order);
    rig.afterEvent =
        context -> {
          throw new IllegalStateException("held\n" + context.position(0));
        };
    rig.fill(order, 4, 6);
    rig.fill(order, 6, 0);
    rig.report(Report.Type.REJECTED, second);
    assertThat(rig.replica.fault())
        .isEqualTo("onFill at position 5 threw java.lang.IllegalStateException: held 4");
    assertThat(rig.replica.positions()).containsEntry(70, 10L);
    assertThat(rig.outcomes).hasSize(2);
    assertThat(rig.replica.openOrderCount()).isZero();
  }

  @Test
  void aTicketCannotBeKeptForALaterEvent() {
    Rig rig = new Rig();
    Ticket kept = rig.ask(context -> context.order(Side.BUY, 0, 1, 5));
    rig.tick(context -> kept.send());
    assertThat(rig.replica.fault()).contains("in the callback that made it");
  }

  @Test
  void aFailedStartLeavesNoState() {
    Replica wrote = started(setup -> setup.array(8), state -> state.set(state.add(0, 1) + 7, 1));
    Replica blank = started(setup -> setup.array(8), state -> state.get(8));
    assertThat(wrote.fault()).startsWith("onStart at position 1 threw");
    assertThat(wrote.hash()).isEqualTo(blank.hash());
  }

  @Test
  void startHasNoWriteBudget() {
    assertThat(
            started(
                    setup -> setup.array(512),
                    s -> IntStream.range(0, 100_000).forEach(i -> s.add(0, 1)))
                .fault())
        .isEmpty();
  }

  @Test
  void declaringTooMuchOrWritingWhileDeclaringIsAFault() {
    assertThat(started(setup -> setup.array(513), state -> {}).fault())
        .isEqualTo("declare at position 1 took more state than the 4096 bytes allowed");
    Function<Setup, LongArray> writes =
        setup -> {
          setup.cell().set(0);
          return setup.array(1);
        };
    assertThat(started(writes, state -> {}).fault()).contains("do that in onStart()");
  }

  @Test
  void aSnapshotOfAnotherLayoutIsRefused() {
    Deployment deployment = TestLog.deployment(0, Deployment.Limits.DEFAULTS, 1);
    for (long bytes : new long[] {64, Replica.memoryBytes(deployment)}) {
      assertThatThrownBy(() -> Replica.resume(deployment, 5, new Strategy() {}, new Memory(bytes)))
          .isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void impossibleLimitsAndSizesAreBadInput() {
    Deployment noOutbox = TestLog.deployment(0, new Deployment.Limits(1, 1, 1, 1, -4), 1);
    assertThatThrownBy(() -> Replica.start(noOutbox, 1, new Strategy() {}))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("outboxIntents=-4");
    for (long bytes : new long[] {-8, Long.MAX_VALUE}) {
      Deployment odd =
          new Deployment(
              0,
              "odd",
              0,
              Site.NORTH,
              1,
              "",
              "",
              Map.of(),
              new int[0],
              bytes,
              Deployment.Limits.DEFAULTS);
      assertThatThrownBy(() -> Replica.memoryBytes(odd))
          .hasMessageStartingWith("strategy odd needs from 0");
    }
  }

  private static Replica started(Function<Setup, LongArray> declare, Consumer<LongArray> start) {
    return Replica.start(
        TestLog.deployment(0, Deployment.Limits.DEFAULTS, 1),
        1,
        new Strategy() {
          private LongArray state;

          @Override
          public void declare(Setup setup) {
            state = declare.apply(setup);
          }

          @Override
          public void onStart(Context context) {
            start.accept(state);
          }
        });
  }
}
