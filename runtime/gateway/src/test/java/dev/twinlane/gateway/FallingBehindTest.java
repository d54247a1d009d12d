package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.fix.FakeFixMessage;
import dev.twinlane.fakes.fix.FakeFixSession;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.StreamMessage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queues and late ticks, which must not let intents expire beside an open order login. */
class FallingBehindTest {
  private static final long MAX_AGE_NS = 500 * MS;
  private static final int REPLACES = 300;

  private final Rig rig = Rig.scripted("A");

  @BeforeEach
  void answerAtOnceAndFillNothing() {
    rig.market().answering = true;
    rig.market().fillRatio = 0;
  }

  @Test
  void noReplaceExpiresThoughTheyComeFasterThanTheRoundTrip() {
    assertThat(replaceInTurn(1, 18)).containsOnlyKeys(Report.Type.ACCEPTED);
  }

  @Test
  void changesToFinishedOrdersHoldUpNoOrderBehindThem() {
    delayVenue();
    for (int sent = 0; sent < REPLACES; sent++) {
      rig.lane.save(0, Order.Kind.NEW, 0, 100, rig.timeNs(), MAX_AGE_NS);
      rig.lane.save(0, Order.Kind.CANCEL, 1, 100, rig.timeNs(), Order.NEVER_EXPIRES);
      rig.world.runFor(5 * MS);
    }
    rig.world.runFor(50 * MS);
    assertThat(rig.market().consumed).hasSize(REPLACES);
    assertThat(rig.lane.outcomes).hasSize(2 * REPLACES);
  }

  @Test
  void aRefusedReplaceCostsOnlyThoseThatWereSentBehindIt() {
    rig.world.after(2 * SECOND, () -> rig.market().rejectRatio = 1);
    rig.world.after(2 * SECOND + 70 * MS, () -> rig.market().rejectRatio = 0);
    Map<Report.Type, Long> outcomes = replaceInTurn(1, 10);
    assertThat(outcomes).containsOnlyKeys(Report.Type.ACCEPTED, Report.Type.REJECTED);
    assertThat(outcomes.get(Report.Type.REJECTED)).isLessThan(20);
  }

  @Test
  void anOrderEndsThoughItsCancelFollowedAReplaceThatFailed() {
    rig.market().answering = false;
    String id = rig.resting();
    String replace = rig.place(Order.Kind.REPLACE, id, 50);
    String cancel = rig.save(Order.Kind.CANCEL, id, 0);
    rig.lane.save(0, Order.Kind.NEW, 0, 100, rig.timeNs(), MAX_AGE_NS);
    rig.await(() -> rig.market().consumed.size() == 4);
    assertThat(rig.market().consumed.get(2).get(41)).isEqualTo(replace);
    rig.send("A", "9", "11=" + cancel + "|41=" + replace + "|39=8|102=1|");
    rig.send("A", "9", "11=" + replace + "|41=" + id + "|39=0|");
    assertThat(rig.market().consumed.get(4).text()).contains("35=F|", "|11=X", "|41=" + id + "|");
  }

  @ParameterizedTest
  @CsvSource({"1, 24", "2, 18"})
  void noReplaceExpiresIfEachOrderGetsLessThanOneARoundTrip(int orders, long gapMs) {
    assertThat(replaceInTurn(orders, gapMs))
        .isEqualTo(Map.of(Report.Type.ACCEPTED, (long) REPLACES));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSecondCancelOfAnOrderThatStaysPendingHoldsUpNoHedge(boolean replaced) {
    rig.market().answering = false;
    String id = replaced ? rig.resting() : rig.place(Order.Kind.NEW, "", 100);
    String pending = replaced ? rig.place(Order.Kind.REPLACE, id, 50) : id;
    String refused = rig.place(Order.Kind.CANCEL, id, 0);
    rig.send("A", "9", "11=" + refused + "|41=" + pending + "|39=E|102=3|");
    rig.save(Order.Kind.CANCEL, id, 0);
    String hedge = rig.save(Order.Kind.NEW, "", 100);
    rig.world.runFor(300 * MS);
    assertThat(rig.market().consumed).extracting(one -> one.get(11)).endsWith(hedge);

    rig.send(
        "A",
        "8",
        "11=" + pending + (replaced ? "|41=" + id + "|150=5|151=50" : "|150=0|151=100") + "|14=0|");
    assertThat(rig.market().consumed)
        .last()
        .matches(one -> one.text().contains("35=F|") && one.get(41).equals(pending));
  }

  @Test
  void tradingGoesOnThoughADataLoginFallsBehind() {
    delayFirstDataLogin();
    assertThat(orderOnTheLatestTick()).isEqualTo(Report.Type.ACCEPTED);
  }

  @Test
  void tradingGoesOnOnceTheVenueDropsADataLoginThatFellBehind() {
    delayFirstDataLogin();
    rig.venue.call(venue -> venue.session("DATA1").disconnect());
    rig.world.runFor(SECOND);
    assertThat(rig.session("DATA2").connected()).isTrue();
    assertThat(orderOnTheLatestTick()).isEqualTo(Report.Type.ACCEPTED);
  }

  @Test
  void aDataLoginThatCatchesUpIsKeptAndItsLateTicksAreAGap() {
    rig.market().quoteRatio = 0.2;
    rig.await(() -> rig.lane.ticks > 100);
    rig.world.network().hiccup(Rig.VENUE, Names.logNode(Site.NORTH), 600 * MS);
    rig.world.runFor(100 * MS);
    rig.market().quoteRatio = 0;
    long before = rig.lane.ticks;
    rig.world.runFor(600 * MS);
    assertThat(rig.lane.ticks - before).as("both sides of both symbols").isEqualTo(4);
    assertThat(rig.lane.feedNews).last().isInstanceOf(StreamMessage.Gap.class);
    assertThat(orderOnTheLatestTick()).isEqualTo(Report.Type.ACCEPTED);
    rig.world.runFor(SECOND);
    assertThat(rig.session("DATA2").heard).isEmpty();
  }

  @Test
  void theOtherSiteTakesTheDataWithinASecondOfItsFallingSilent() {
    rig.market().quoteRatio = 0.2;
    rig.await(() -> rig.lane.ticks > 100);
    rig.world.network().cut(Rig.VENUE, Names.logNode(Site.NORTH));
    rig.world.runFor(SECOND);
    assertThat(orderOnTheLatestTick()).isEqualTo(Report.Type.ACCEPTED);
  }

  @Test
  void aNewEmitterTradesThoughTheVenuesReportsAreLate() {
    rig.market().answering = false;
    String first = rig.place(Order.Kind.NEW, "", 100);
    rig.grant(0, Site.NORTH);
    rig.lane.save(0, Order.Kind.NEW, 0, 100, rig.timeNs(), MAX_AGE_NS);
    rig.world.runFor(SECOND);
    rig.send("A", "8", "11=" + first + "|150=0|14=0|151=100|");
    assertThat(rig.market().consumed).hasSize(2);
  }

  /** No order may pass those on the slow way, so a delay past the age limit costs a few. */
  @ParameterizedTest
  @CsvSource({"150,0", "300,0", "700,15"})
  void aBusyStrategyLeavesASlowLoginAfterOneRoundTrip(long delayMs, int mayExpire) {
    Rig two = slowAtSouth(delayMs);
    for (int sent = 0; sent < 200; sent++) {
      two.lane.save(0, Order.Kind.NEW, 0, 100, two.timeNs(), MAX_AGE_NS);
      two.world.runFor(20 * MS);
    }
    assertThat(two.session("A").heard("D")).hasSizeBetween(1, 10);
    assertThat(two.market().consumed).hasSizeBetween(200 - mayExpire, 200);
  }

  @Test
  void aStrategyThatReplacesOnASlowLoginDoesNotGoToAndFro() {
    Rig two = slowAtSouth(200);
    two.market().fillRatio = 0;
    long root = OrderIds.parse(two.place(Order.Kind.NEW, "", 100)).id();
    for (int sent = 0; sent < 100; sent++) {
      two.lane.save(0, Order.Kind.REPLACE, root, 101 + sent, two.timeNs(), MAX_AGE_NS);
      two.lane.save(0, Order.Kind.NEW, 0, 100, two.timeNs(), MAX_AGE_NS);
      two.world.runFor(20 * MS);
    }
    two.await(() -> two.lane.strategy(0).outbox.isEmpty());
    assertThat(two.lane.outcomes.values()).containsOnly(Report.Type.ACCEPTED);
  }

  @Test
  void aQuoteThatIsLeftOnAnotherLoginLetsNoOrderExpire() {
    Rig two = Rig.scripted("A", "B");
    two.market().answering = true;
    two.market().fillRatio = 0;
    long quote = two.lane.save(0, Order.Kind.NEW, 0, 100, two.timeNs(), MAX_AGE_NS).id;
    two.world.runFor(50 * MS);
    two.session("A").refusal = "not yet";
    two.venue.call(venue -> venue.session("A").disconnect());
    two.world.runFor(50 * MS);
    two.place(Order.Kind.NEW, "", 100);
    assertThat(two.session("B").heard("D")).hasSize(1);
    two.session("A").refusal = "";
    two.awaitLogins();
    for (Site site : Site.values()) {
      two.world.network().delay(Names.logNode(site), Rig.VENUE, 35 * MS, 0);
    }
    for (int sent = 0; sent < 100; sent++) {
      two.lane.save(0, Order.Kind.REPLACE, quote, 101 + sent, two.timeNs(), MAX_AGE_NS);
      two.lane.save(0, Order.Kind.NEW, 0, 100, two.timeNs(), MAX_AGE_NS);
      two.world.runFor(20 * MS);
    }
    two.await(() -> two.lane.strategy(0).outbox.isEmpty());
    assertThat(two.lane.outcomes).doesNotContainValue(Report.Type.CANCELLED_UNSENT);
    assertThat(two.lane.strategy(0).leaves).containsKey(quote);
  }

  @Test
  void aCancelOnASlowLoginThatItsStrategyHasLeftHoldsUpNoOrder() {
    Rig two = Rig.scripted("A", "B");
    String resting = two.resting();
    two.market().answering = true;
    two.market().fillRatio = 0;
    two.world.network().slowOneWay(Names.logNode(Site.SOUTH), Rig.VENUE, 350 * MS);
    two.world.runFor(2 * SECOND);
    two.place(Order.Kind.NEW, "", 100);
    two.save(Order.Kind.CANCEL, resting, 0);
    two.lane.save(0, Order.Kind.NEW, 0, 100, two.timeNs(), 200 * MS);
    two.world.runFor(SECOND);
    assertThat(two.session("B").heard("D")).hasSize(2);
    assertThat(two.session("A").heard("F")).extracting(one -> one.get(41)).containsExactly(resting);
  }

  @Test
  void aSiteThatGivesUpASlowLoginDoesNotTakeItBack() {
    Rig two = slowAtSouth(700);
    two.market().fillRatio = 0;
    two.place(Order.Kind.NEW, "", 100);
    two.await(() -> two.login("A").stage() == GatewayControl.LoginStage.CONNECTING);
    // South could now be first, as it is when the venue refuses North until the old line ends.
    two.world.network().slowOneWay(Names.logNode(Site.SOUTH), Rig.VENUE, 0);
    two.world.network().hiccup(Names.logNode(Site.NORTH), Rig.VENUE, SECOND);
    two.awaitLogins();
    assertThat(two.login("A").holder()).isEqualTo("north");
  }

  private static Rig slowAtSouth(long delayMs) {
    Rig two = Rig.scripted("A", "B");
    two.market().answering = true;
    two.world.network().slowOneWay(Names.logNode(Site.SOUTH), Rig.VENUE, delayMs * MS);
    return two;
  }

  private void delayVenue() {
    for (Site site : Site.values()) {
      rig.world.network().delay(Names.logNode(site), Rig.VENUE, 10 * MS, 0);
    }
  }

  /** Counts the outcomes of replaces at a venue whose round trip is 20 ms. */
  private Map<Report.Type, Long> replaceInTurn(int orders, long gapMs) {
    delayVenue();
    List<String> roots =
        Stream.generate(() -> rig.place(Order.Kind.NEW, "", 100)).limit(orders).toList();
    rig.await(() -> rig.lane.outcomes.size() == orders);
    rig.lane.outcomes.clear();
    for (int sent = 0; sent < REPLACES; sent++) {
      long root = OrderIds.parse(roots.get(sent % orders)).id();
      rig.lane.save(0, Order.Kind.REPLACE, root, 101 + sent, rig.timeNs(), MAX_AGE_NS);
      rig.world.runFor(gapMs * MS);
    }
    for (int step = 0; step < 100; step++) {
      rig.world.runFor(20 * MS);
    }
    if (rig.lane.outcomes.size() != REPLACES) {
      throw new IllegalStateException("some replaces have no outcome");
    }
    return rig.lane.outcomes.values().stream()
        .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
  }

  /** For ten seconds its messages leave at half their rate, so it ends five seconds behind. */
  private void delayFirstDataLogin() {
    FakeFixSession data = rig.session("DATA1");
    rig.market().quoteRatio = 0.2;
    rig.await(() -> data.connected() && rig.lane.ticks > 0);
    record Held(long dueNs, FakeFixMessage message) {}
    ArrayDeque<Held> backlog = new ArrayDeque<>();
    long startNs = rig.world.nowNs();
    data.losing = message -> backlog.add(new Held(2 * rig.world.nowNs() - startNs, message));
    while (rig.world.nowNs() < startNs + 10 * SECOND) {
      rig.world.runFor(10 * MS);
      while (!backlog.isEmpty() && backlog.element().dueNs() <= rig.world.nowNs()) {
        rig.venue.call(venue -> data.write(backlog.remove().message().toBytes()));
      }
    }
  }

  private Report.Type orderOnTheLatestTick() {
    String id =
        FakeLane.text(rig.lane.save(0, Order.Kind.NEW, 0, 100, rig.lane.lastTicksNs, MAX_AGE_NS));
    rig.await(() -> rig.lane.outcomes.containsKey(id));
    return Objects.requireNonNull(rig.lane.outcomes.get(id));
  }
}
