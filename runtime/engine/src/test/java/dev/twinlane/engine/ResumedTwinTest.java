package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.api.LongArray;
import dev.twinlane.api.OrderEvent;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;
import dev.twinlane.api.TickKind;
import dev.twinlane.api.Ticket;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Entry.Change.Action;
import dev.twinlane.wire.FeedSilence;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A replica keeps some things outside its memory, such as whether it has news to tell. A twin that
 * resumes from a snapshot lacks those, and must go on alike through faults, halts and silences.
 */
class ResumedTwinTest {
  private static final int[] SYMBOL_IDS = {70, 20};

  private final TestLog log = new TestLog();
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Order> resting = new ArrayList<>();
  private Replica steady;
  private Replica twin;
  private int day;
  private boolean open;
  private int catchUps;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void keepsTheHashOfOneThatNeverStopped(int firstRules) {
    for (int life = 0; life < 8; life++) {
      Deployment.Limits limits =
          new Deployment.Limits(500_000_000, 1000, 100_000, 64, 64)
              .with(Guards.DEFAULTS.withBand(Guards.MOST_BPS));
      Deployment deployment = TestLog.deployment(Rig.STRATEGY, limits, SYMBOL_IDS);
      steady = Replica.start(deployment, log.position, new Erratic());
      twin = Replica.start(deployment, log.position, new Erratic());
      resting.clear();
      apply(new Entry.Rules(firstRules, log.timeNs));
      for (int step = 0; step < 1500; step++) {
        if (step == 200) {
          apply(new Entry.Rules(Entry.Rules.LATEST, log.timeNs));
        }
        String what = step(step > 200);
        catchUps += steady.runner().catchingUp ? 1 : 0;
        if (random.nextInt(4) == 0) {
          assertThat(twin.hash())
              .as("life %d, step %d, %s", life, step, what)
              .isEqualTo(steady.hash());
          Replica former = twin;
          twin = TestLog.resumeCopy(former, new Erratic());
          former.memory().free();
        }
      }
      steady.memory().free();
      twin.memory().free();
    }
    assertThat(catchUps).isPositive();
  }

  private String step(boolean latest) {
    log.timeNs += random.nextInt(3_000_000);
    int choice = random.nextInt(100);
    if (choice < 25) {
      int symbol = SYMBOL_IDS[random.nextInt(2)];
      apply(log.tick(TickKind.values()[random.nextInt(3)], symbol, 90 + random.nextInt(20), 300));
    } else if (choice < 40) {
      apply(new Entry.Clock(log.timeNs, 0, 0));
    } else if (choice < 65) {
      answer();
    } else if (choice < 85) {
      fill();
    } else if (choice < 89) {
      change(Action.RESUME);
    } else if (choice < 90) {
      change(Action.PAUSE);
    } else if (choice < 91) {
      apply(new Entry.Halt(log.position, "*", random.nextBoolean(), "ann", ""));
    } else if (choice < 94) {
      apply(new Entry.Lift("*", log.position, "ann"));
    } else if (choice < 95) {
      apply(new Entry.ReduceOnly("*", random.nextInt(3) == 0, random.nextBoolean(), "ann"));
    } else if (choice < 97 && latest) {
      apply(random.nextInt(3) == 0 ? new FeedSilence(log.timeNs) : FeedSilence.OVER);
    } else if (choice < 98) {
      open = !open;
      day += open ? 1 : 0;
      apply(new Entry.Session(Sequences.first(day) + (open ? 0 : 1), log.timeNs, open));
    } else if (choice < 99) {
      apply(new Entry.FeedGap(1, 2));
    } else {
      change(Action.UPGRADE);
    }
    return "choice " + choice;
  }

  private void answer() {
    Order order = new Order();
    if (!steady.outbox().next(0, order)) {
      return;
    }
    boolean known = resting.stream().anyMatch(one -> one.rootId == order.rootId);
    boolean accepted = random.nextInt(8) > 0 && (known || order.kind == Order.Kind.NEW);
    if (accepted) {
      resting.removeIf(one -> one.rootId == order.rootId);
      if (order.kind == Order.Kind.NEW) {
        resting.add(order);
      }
    }
    long leaves = accepted && order.kind == Order.Kind.NEW ? order.quantity : 0;
    Report.Type type = accepted ? Report.Type.ACCEPTED : Report.Type.REJECTED;
    apply(log.report(type, order, steady.epoch(), 0, leaves));
  }

  private void fill() {
    if (!resting.isEmpty()) {
      Order order = resting.get(random.nextInt(resting.size()));
      long filled = 1 + random.nextLong(order.quantity);
      order.quantity -= filled;
      resting.removeIf(one -> one.quantity == 0);
      apply(log.report(Report.Type.FILL, order, steady.epoch(), filled, order.quantity));
    }
  }

  private void change(Action action) {
    Deployment next =
        steady
            .deployment()
            .with(
                draft ->
                    draft.jarHash = action == Action.UPGRADE ? "" + log.position : draft.jarHash);
    apply(new Entry.Change(action, next, 1, "ann"));
    if (action.revises()) {
      steady = steady.revise(new Artifacts(Erratic::new, Map.of()));
      twin = twin.revise(new Artifacts(Erratic::new, Map.of()));
    }
  }

  private void apply(Entry entry) {
    apply(log.entry(entry));
  }

  private void apply(DirectBuffer record) {
    for (Replica replica : List.of(steady, twin)) {
      new Replayer(List.of(replica), new Replayer.Listener() {}).apply(record, 0);
    }
  }

  /** Mixes all that it hears into one number, which decides what it does next. */
  private static final class Erratic implements Strategy {
    private LongArray state;

    @Override
    public void declare(Setup setup) {
      state = setup.array(2);
    }

    private void act(Context context, long news) {
      long seen = context.priceAgeNs(0) * (context.isFeedSilent() ? 1 : 0) + context.position(1);
      SplittableRandom dice = new SplittableRandom(state.get(0) + 31 * news + seen);
      state.set(0, dice.nextLong());
      int choice = dice.nextInt(40);
      if (choice == 0) {
        throw new IllegalStateException("a bug");
      } else if (choice < 5) {
        context.setTimer(0, 0);
      } else if (choice < 18) {
        Side side = dice.nextBoolean() ? Side.BUY : Side.SELL;
        Ticket ticket = context.order(side, dice.nextInt(2), 1 + dice.nextInt(50), 100);
        if (choice < 8) {
          ticket.linkedWith(side.opposite(), 1, 1 + dice.nextInt(50), 100);
        } else if (choice < 12) {
          ticket.mustSend().hedges(state.get(1));
        }
        long id = ticket.send().orderId();
        state.set(1, choice < 8 ? id : state.get(1));
      }
    }

    @Override
    public void onTick(Context context, Tick tick) {
      act(context, tick.price());
    }

    @Override
    public void onTimer(Context context, int timer) {
      act(context, 1);
    }

    @Override
    public void onOpen(Context context) {
      act(context, 2);
    }

    @Override
    public void onClose(Context context) {
      act(context, 3);
    }

    @Override
    public void onFeedSilent(Context context) {
      act(context, 4);
    }

    @Override
    public void onFeedBack(Context context) {
      act(context, 5);
    }

    @Override
    public void onFill(Context context, OrderEvent fill) {
      act(context, fill.quantity());
    }

    @Override
    public void onAccepted(Context context, OrderEvent event) {
      act(context, event.orderId());
    }

    @Override
    public void onCancelled(Context context, OrderEvent event) {
      act(context, -event.orderId());
    }
  }
}
