package dev.twinlane.sim;

import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.fakes.fix.FakeFixMarket;
import dev.twinlane.fakes.fix.FakeFixVenue;
import dev.twinlane.gateway.Failover;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.OrderIds;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A firm with 10,000 symbols and 100,000 resting orders at a FIX venue lives through two days. The
 * stories share one run, since building the book takes most of the time.
 */
class FirmSizeTest {
  private static final int SYMBOLS = 10_000;
  private static final int STACKERS = 10;
  private static final int ORDERS_EACH = 10_000;
  private static final int BOOK = STACKERS * ORDERS_EACH;
  private static final int FIRST_STACKER = Setting.KINDS.size();
  private static final String DATA_LOGIN = "DATA";

  private final Script script = new Script(setting());
  private final Progress progress = new Progress(script.stage);
  private final FakeFixVenue venue = script.stage.fixVenues.get(0).venue;
  private final FakeFixMarket market = venue.market;

  @Test
  void bookOutlastsALostFeedATakeoverAndARestartAndEndsAtTheCloseAndAtAHalt() {
    awaitFullBook();
    Set<String> book = stackedIds();
    loseTheFeed();
    loseNorth();
    restartEveryNode();
    assertThat(stackedIds().equals(book)).as("the same orders rest").isTrue();

    ask(new ExchangeControl.Close(1));
    await("the close cancels the book", () -> market.restingOrders() == 0);
    ask(new ExchangeControl.Open(2));
    awaitFullBook();

    haltAll();
    ask(new ExchangeControl.Close(2));
    script.command(new Entry.Lift(Entry.Halt.ALL, Long.MAX_VALUE, "ann"));
    await("every intent has its outcome", () -> look(progress::settled));
    assertThat(openInTheBooks(NORTH_WORKER)).isZero();
    assertThat(openInTheBooks(SOUTH_WORKER)).isZero();
  }

  private void loseTheFeed() {
    long gaps = script.count("entry FeedGap");
    venue.session(DATA_LOGIN).disconnect();
    await("the lanes hear of the gap", () -> script.count("entry FeedGap") > gaps);
    await("every symbol is asked for again", () -> requestsForData() >= 2 * SYMBOLS);
  }

  private void loseNorth() {
    script.powerOff(3000, NORTH_LOG, NORTH_WORKER);
    await(
        "South trades every strategy",
        () -> script.lane(SOUTH_LOG).strategies().stream().allMatch(FirmSizeTest::tradesFromSouth));
    awaitHealth();
  }

  private void restartEveryNode() {
    script.powerOff(500, NORTH_LOG, NORTH_WORKER, SOUTH_LOG, SOUTH_WORKER, Names.WITNESS);
    awaitHealth();
    assertThat(openInTheBooks(NORTH_WORKER)).isEqualTo(BOOK);
    assertThat(openInTheBooks(SOUTH_WORKER)).isEqualTo(BOOK);
  }

  private void haltAll() {
    var halt = new Entry.Halt(1, Entry.Halt.ALL, true, "ann", "");
    List<String> nodes = List.of(NORTH_LOG, SOUTH_LOG, NORTH_WORKER, SOUTH_WORKER);
    for (int lane = 0; lane < script.stage.plan.topology().lanes(); lane++) {
      new HaltFaults(script.stage).give(lane, halt, nodes);
    }
    await("the halt cancels the book", () -> market.restingOrders() == 0);
  }

  private static boolean tradesFromSouth(StatusMessage.StrategyStatus strategy) {
    return strategy.trading() && strategy.emitter().equals(Site.SOUTH.label());
  }

  private long requestsForData() {
    return venue.session(DATA_LOGIN).heard("V").size();
  }

  private void awaitFullBook() {
    await("the whole book rests", () -> stackedIds().size() == BOOK);
  }

  private void awaitHealth() {
    script.stage.operator.statuses().clear();
    await("every strategy trades from home", () -> look(progress::trading));
  }

  private boolean look(Supplier<String> obstacle) {
    script.stage.operator.refresh();
    return obstacle.get().isEmpty();
  }

  private void ask(ExchangeControl request) {
    script.stage.operator.askExchange(request, status -> {});
  }

  /** Looks seldom, since each look costs as much as the book is large. */
  private void await(String goal, BooleanSupplier reached) {
    long endNs = script.nowNs() + Script.PATIENCE_NS;
    while (!reached.getAsBoolean()) {
      assertThat(script.nowNs()).as(goal).isLessThan(endNs);
      script.runMs(500);
    }
  }

  private Set<String> stackedIds() {
    return market
        .restingIds()
        .filter(id -> OrderIds.parse(id).strategy() >= FIRST_STACKER)
        .collect(Collectors.toSet());
  }

  private int openInTheBooks(String worker) {
    return script.stage.cluster.endpoints(script.node(worker)).stream()
        .map(lane -> script.ask(lane.name(), new StatusMessage.GetStatus(false)))
        .flatMap(status -> ((StatusMessage.WorkerStatus) status).replicas().stream())
        .filter(replica -> replica.strategy() >= FIRST_STACKER)
        .mapToInt(StatusMessage.ReplicaStatus::openOrders)
        .sum();
  }

  private static Setting setting() {
    Setting setting = Setting.longDay(1, true);
    List<String> logins = List.of("ORDERS1", "ORDERS2");
    setting.fix =
        new FixPlan(
            1, logins, List.of(DATA_LOGIN), true, 0, 0, 0, Set.of(), SYMBOLS, Failover.NONE);
    setting.timeoutMs = 1000;
    setting.segmentBytes = 4 << 20;
    setting.logMemoryBytes = 8 << 20;
    setting.snapshotIntervalMs = 5000;
    setting.quiet = STACKERS;
    setting.fromQuiet = FirmSizeTest::stacker;
    return setting;
  }

  /** The first stacker has every symbol, and each other one a tenth of them. */
  private static Deployment stacker(Deployment quiet) {
    int index = quiet.strategy() - FIRST_STACKER;
    return quiet
        .withLane(index % 2)
        .with(
            draft -> {
              draft.className = "stacker";
              draft.parameters.put(Stacker.ORDERS, Integer.toString(ORDERS_EACH));
              IntStream.range(0, SYMBOLS)
                  .filter(symbol -> index == 0 || symbol % STACKERS == index)
                  .forEach(draft::subscribe);
              draft.limits =
                  Deployment.Limits.DEFAULTS
                      .withRoomFor(Deployment.Limits.USUAL_OPEN_ORDERS)
                      .with(Strategies.ANY_PRICE);
            });
  }
}
