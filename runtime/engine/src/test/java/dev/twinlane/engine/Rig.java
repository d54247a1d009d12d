package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.api.DataSet;
import dev.twinlane.api.LongArray;
import dev.twinlane.api.OrderEvent;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;
import dev.twinlane.api.TickKind;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.engine.artifact.LoadedData;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Draft;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.SymbolTable;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.DirectBuffer;

/** One replica of a scripted strategy, with a log to drive it and a record of what came out. */
final class Rig implements Replayer.Listener {
  static final int STRATEGY = 3;
  static final int[] SYMBOL_IDS = {70, 20};

  final TestLog log = new TestLog();
  final List<Order> intents = new ArrayList<>();
  final List<String> outcomes = new ArrayList<>();
  final List<String> heard = new ArrayList<>();
  Replica replica;
  Replayer replayer;
  int standingChanges;
  LongArray state;
  Consumer<Context> afterEvent = context -> {};
  Consumer<Context> onOpen = context -> {};
  Consumer<Context> onRestore = context -> {};
  Consumer<Context> onSplit = context -> {};
  BiConsumer<Context, Integer> onTimer = (context, timer) -> {};

  private Consumer<Context> onTick = context -> {};

  Rig() {
    this(Deployment.Limits.DEFAULTS);
  }

  /** Makes one with the widest price band, so that a test may name any price. */
  Rig(Deployment.Limits limits) {
    this(limits, Guards.DEFAULTS.withBand(Guards.MOST_BPS));
  }

  Rig(Deployment.Limits limits, Guards guards) {
    this(limits, guards, SYMBOL_IDS);
  }

  /** The symbols must begin with {@link #SYMBOL_IDS}. */
  Rig(Deployment.Limits limits, Guards guards, int[] symbolIds) {
    this(limits, guards, symbolIds, Entry.Rules.LATEST);
  }

  Rig(Deployment.Limits limits, Guards guards, int[] symbolIds, int rules) {
    replica =
        Replica.start(
            TestLog.deployment(STRATEGY, limits.with(guards), symbolIds), 0, new Scripted());
    replayer = new Replayer(List.of(replica), this);
    log.position = 0;
    apply(log.entry(new Entry.Rules(rules, 0)));
  }

  /** Runs some code in the strategy's next tick. A failed assertion there shows as a fault. */
  void tick(Consumer<Context> code) {
    onTick = code;
    apply(log.ticks(List.of(new TestLog.Quote(SYMBOL_IDS[0], 100))));
  }

  /** Returns what some code sees in the strategy's next tick. */
  <T> T ask(Function<Context, T> question) {
    List<T> answer = new ArrayList<>();
    tick(context -> answer.add(question.apply(context)));
    assertThat(replica.fault()).isEmpty();
    return answer.get(0);
  }

  /** Publishes a trade in the strategy's second symbol, on which it does nothing. */
  void priceSecond(long price) {
    market(TickKind.TRADE, 1, price, 300);
  }

  /** Publishes a tick on which the strategy does nothing. */
  void market(TickKind kind, int symbol, long price, long size) {
    onTick = context -> {};
    apply(log.tick(kind, SYMBOL_IDS[symbol], price, size));
  }

  Order buy(long quantity) {
    tick(context -> context.buy(0, quantity, 500));
    return last();
  }

  Order last() {
    return intents.get(intents.size() - 1);
  }

  long grant() {
    apply(log.entry(new Entry.Grant(STRATEGY, Site.NORTH, 9)));
    return log.position;
  }

  void change(Entry.Change.Action action, Consumer<Draft> edit) {
    apply(log.entry(new Entry.Change(action, replica.deployment().with(edit), 1, "")));
    boolean retires = replica.deployment().with(edit).retired();
    replica = replica.revise(retires ? Artifacts.NONE : new Artifacts(Scripted::new, Map.of()));
    replayer = new Replayer(List.of(replica), this);
  }

  Replica.Rehearsal rehearse(Deployment next) {
    return rehearse(Entry.Change.Action.REVISE, next);
  }

  Replica.Rehearsal rehearse(Entry.Change.Action action, Deployment next) {
    return replica.rehearse(action, next, new Artifacts(Scripted::new, Map.of()));
  }

  /** Goes on with a replica that starts from this one's luggage. */
  void changeLanes() {
    changeLanes(draft -> {});
  }

  void changeLanes(Consumer<Draft> edit) {
    CarriedState luggage = new CarriedState(replica);
    startFrom(
        replica.deployment().with(edit), LoadedData.of(luggage.piece(0, (int) luggage.bytes())));
  }

  /** Goes on with a replica that starts from this one's saved state, and holds nothing. */
  void restore(SymbolTable latest) throws IOException {
    restore(latest, 1);
  }

  void restore(SymbolTable latest, long nowNs) throws IOException {
    ByteArrayOutputStream saved = new ByteArrayOutputStream();
    SavedState.write(replica, latest, nowNs, saved);
    startFrom(replica.deployment(), LoadedData.of(saved.toByteArray()));
    apply(log.entry(new Entry.Rules(Entry.Rules.LATEST, 0)));
  }

  private void startFrom(Deployment deployment, DataSet saved) {
    replica =
        Replica.start(deployment, log.position, new Scripted(), Map.of(SavedState.DATA_SET, saved));
    replayer = new Replayer(List.of(replica), this);
  }

  void clock(long timeNs) {
    apply(log.entry(new Entry.Clock(timeNs, 0, 0)));
  }

  void report(Report.Type type, Order order) {
    report(type, order, replica.epoch());
  }

  void report(Report.Type type, Order order, long epoch) {
    boolean rests = type == Report.Type.ACCEPTED && order.kind != Order.Kind.CANCEL;
    apply(log.report(type, order, epoch, 0, rests ? order.quantity : 0));
  }

  void fill(Order order, long quantity, long leaves) {
    apply(log.report(Report.Type.FILL, order, replica.epoch(), quantity, leaves));
  }

  void apply(DirectBuffer record) {
    replayer.apply(record, 0);
  }

  List<Order> outbox() {
    List<Order> orders = new ArrayList<>();
    Order order = new Order();
    while (replica.outbox().next(order.id, order)) {
      orders.add(copy(order));
    }
    return orders;
  }

  static Order copy(Order order) {
    Order copy = new Order();
    copy.copyFrom(order);
    return copy;
  }

  @Override
  public void onIntent(Replica source, Order order) {
    intents.add(copy(order));
  }

  @Override
  public void onOutcome(Replica source, Order order, Report.Type outcome) {
    outcomes.add(outcome + " " + order.id);
  }

  @Override
  public void onCondition(Replica source) {
    standingChanges++;
  }

  private final class Scripted implements Strategy {
    @Override
    public void declare(Setup setup) {
      state = setup.array(4);
      setup.skipTicksWhenLate();
    }

    @Override
    public void onOpen(Context context) {
      heard.add("open " + context.isMarketOpen());
      onOpen.accept(context);
    }

    @Override
    public void onRestore(Context context) {
      onRestore.accept(context);
    }

    @Override
    public void onSplit(Context context, int symbol, long newShares, long oldShares) {
      onSplit.accept(context);
    }

    @Override
    public void onClose(Context context) {
      heard.add("close " + context.isMarketOpen());
    }

    @Override
    public void onTick(Context context, Tick tick) {
      onTick.accept(context);
    }

    @Override
    public void onTimer(Context context, int timer) {
      heard.add("timer " + timer);
      onTimer.accept(context, timer);
    }

    @Override
    public void onAccepted(Context context, OrderEvent event) {
      hear("accepted", context, event);
    }

    @Override
    public void onRejected(Context context, OrderEvent event) {
      hear("rejected", context, event);
    }

    @Override
    public void onFill(Context context, OrderEvent fill) {
      hear("fill", context, fill);
    }

    @Override
    public void onBust(Context context, OrderEvent fill) {
      hear("bust", context, fill);
    }

    @Override
    public void onRestated(Context context, OrderEvent event) {
      hear("restated", context, event);
    }

    @Override
    public void onCancelled(Context context, OrderEvent event) {
      hear("cancelled", context, event);
    }

    @Override
    public void onCancelledUnsent(Context context, OrderEvent event) {
      hear("unsent", context, event);
    }

    @Override
    public void onFeedGap(Context context, long missedItems) {
      heard.add("gap " + missedItems);
    }

    @Override
    public void onFeedSilent(Context context) {
      heard.add("silent");
    }

    @Override
    public void onPositionsChanged(Context context) {
      heard.add("positions");
    }

    @Override
    public void onFeedBack(Context context) {
      heard.add("back");
    }

    private void hear(String what, Context context, OrderEvent event) {
      heard.add(
          "%s %s %d leaves=%d tag=%d"
              .formatted(
                  what, event.request(), event.quantity(), event.leavesQuantity(), event.tag()));
      afterEvent.accept(context);
    }
  }
}
