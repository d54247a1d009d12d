package dev.twinlane.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;
import dev.twinlane.api.TickKind;
import dev.twinlane.api.Ticket;
import dev.twinlane.engine.LocalLane;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Ticks;
import dev.twinlane.wire.TradingHours;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who answers a shadow's orders, on a log that the test writes. */
class ShadowTest {
  private static final long MS = 1_000_000;

  /** Bids at the first trade, and may move the bid at the second. */
  public static final class Bidder implements Strategy {
    @Override
    public void onTrade(Context context, Tick trade) {
      long moveTo = context.parameters().whole("move", 0);
      if (trade.size() == 1) {
        if (context.parameters().whole("extra", 0) > 0) {
          context.order(Side.BUY, 0, 7, 900).send();
        }
        context.order(Side.BUY, 0, 100, 990).send();
      } else if (trade.size() == 4) {
        context.order(Side.BUY, 0, 100, 990).atClose().send();
      } else if (trade.size() == 6 && moveTo > 0) {
        context.order(Side.BUY, 0, 100, moveTo).atOpen().send();
      } else if (trade.size() == 5 && moveTo > 0) {
        context.cancel(context.openOrder(0).orderId());
      } else if (trade.size() == 3) {
        long odd = context.parameters().whole("odd", -1);
        Ticket basket = context.basket();
        for (int leg = 0; leg < 3; leg++) {
          basket.add(Side.BUY, 0, leg == odd ? 7 : 100, 990 - leg);
        }
        basket.send();
      } else if (trade.size() == 2 && moveTo > 0) {
        context.replace(
            context.openOrder((int) context.parameters().whole("which", 0)).orderId(), 50, moveTo);
      }
    }
  }

  private final ExpandableArrayBuffer record = new ExpandableArrayBuffer();
  @TempDir Path directory;
  private ReplayGroup live;
  private Shadow shadow;
  private Comparison comparison;
  private Deployment.Limits limits = Deployment.Limits.DEFAULTS;
  private long position = 1;
  private long nowNs = MS;

  @Test
  void anOrderThatBothSendGetsTheRealFillsThoughItsIdsDiffer() throws IOException {
    start(Map.of(), Map.of("extra", "1"), true);
    trade(1000, 1);
    Order bid = accept();
    fill(bid, 40, 60);
    // The real bid was not filled by this, so neither is its like.
    trade(980, 500);
    assertThat(position()).isEqualTo(40);

    trade(900, 500);
    assertThat(position()).isEqualTo(47);
    assertThat(finish()).isEqualTo("1 the same, 0 only live, 1 only new");
    assertThat(directory.resolve("diff.csv")).content().endsWith(",new,new,buy,7,0,0.09,,tick\n");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatRestsOfAnOrderThatOnlyTheLiveOneMovesIsSimulated(boolean fromStart) throws IOException {
    start(Map.of("move", "995"), Map.of("move", "0"), fromStart);
    trade(1000, 1);
    Order bid = accept();
    if (!fromStart) {
      shadow.takeOver(position);
    }
    fill(bid, 40, 60);
    trade(1000, 2);
    accept();
    fill(bid, 50, 0);
    assertThat(position()).isEqualTo(40);

    trade(990, 500);
    assertThat(position()).isEqualTo(100);
    assertThat(finish()).endsWith("1 only live, 0 only new");
  }

  @Test
  void anOrderFromBeforeTheShadowsStartStaysOneForTheAuction() throws IOException {
    start(Map.of("move", "995"), Map.of("move", "0"), false);
    trade(1000, 4);
    accept();
    shadow.takeOver(position);
    trade(1000, 5);
    trade(980, 500);

    assertThat(shadow.replica().orElseThrow().holdings()).allMatch(held -> held.quantity() == 0);
    assertThat(shadow.replica().orElseThrow().openOrderCount()).isEqualTo(1);
    assertThat(finish()).endsWith("1 only live, 0 only new");
  }

  @Test
  void anOrderThatOnlyTheShadowSendsBeforeTheOpenRestsForTheAuction() throws IOException {
    start(Map.of("move", "0"), Map.of("move", "995"), true);
    long openNs = 1000 * MS;
    log(new Entry.Session(Sequences.first(1), nowNs, false));
    log(new TradingHours(List.of(new TradingHours.Span(openNs, 2 * openNs))));
    trade(1000, 6);
    nowNs = openNs;
    log(new Entry.Session(Sequences.first(2), nowNs, true));
    trade(992, 500);

    assertThat(position()).isEqualTo(100);
    assertThat(finish()).endsWith("0 only live, 1 only new");
  }

  @Test
  void aLikeReplaceOfAnotherOrderIsADifference() throws IOException {
    start(
        Map.of("extra", "1", "move", "995"),
        Map.of("extra", "1", "move", "995", "which", "1"),
        true);
    trade(1000, 1);
    accept();
    accept();
    trade(1000, 2);
    accept();
    trade(1000, 500);

    assertThat(finish()).isEqualTo("2 the same, 1 only live, 1 only new");
  }

  @Test
  void anOrderThatPartsBeforeItsAnswerIsAnsweredOnce() throws IOException {
    start(Map.of(), Map.of("move", "995"), true);
    trade(1000, 1);
    trade(1000, 2);
    fill(accept(), 100, 0);
    trade(995, 500);

    assertThat(position()).isEqualTo(50);
    assertThat(finish()).isEqualTo("1 the same, 0 only live, 1 only new");
  }

  @Test
  void anIntentThatTheLiveOneNeverSentEndsInTheShadowToo() throws IOException {
    start(Map.of(), Map.of("extra", "1"), true);
    trade(1000, 1);
    report(Report.Type.CANCELLED_UNSENT, oldestIntent(), 0, 0);
    trade(900, 500);

    assertThat(position()).isEqualTo(7);
    assertThat(finish()).startsWith("1 the same");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "1", "2"})
  void aLegThatOnlyTheShadowHasEndsWithItsBasket(String odd) throws IOException {
    start(Map.of(), Map.of("odd", odd), true);
    trade(1000, 3);
    trade(1000, 9);
    report(Report.Type.CANCELLED_UNSENT, oldestIntent(), 0, 0);
    trade(900, 500);

    assertThat(shadow.replica().orElseThrow().openOrderCount()).isZero();
    assertThat(shadow.replica().orElseThrow().holdings()).allMatch(held -> held.quantity() == 0);
    assertThat(finish()).isEqualTo("2 the same, 1 only live, 1 only new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "1", "2"})
  void aLegThatOnlyTheShadowHasGoesWithItsBasket(String odd) throws IOException {
    start(Map.of(), Map.of("odd", odd), true);
    trade(1000, 3);
    for (int leg = 0; leg < 3; leg++) {
      accept();
    }
    trade(900, 500);

    assertThat(position()).isEqualTo(7);
    assertThat(finish()).isEqualTo("2 the same, 1 only live, 1 only new");
  }

  @Test
  void aSimulatedOrderThatWouldBeTooOldIsCancelledUnsent() throws IOException {
    limits = new Deployment.Limits(MS, 1000, 1000, 1024, 1024);
    start(Map.of(), Map.of("extra", "1"), true);
    trade(1000, 1);
    accept();
    trade(900, 500);

    assertThat(shadow.replica().orElseThrow().openOrderCount()).isEqualTo(1);
    assertThat(shadow.replica().orElseThrow().holdings()).allMatch(held -> held.quantity() == 0);
    assertThat(finish()).isEqualTo("1 the same, 0 only live, 1 only new");
  }

  private void start(Map<String, String> parameters, Map<String, String> changed, boolean atOnce)
      throws IOException {
    Deployment deployment =
        LocalLane.deployment(Bidder.class.getName(), parameters, new int[] {0}, 1024, limits);
    Origin origin =
        new Origin(
            List.of(),
            any -> new Artifacts(Bidder::new, Map.of()),
            Replica.start(deployment, position, new Bidder()),
            false);
    Candidate candidate =
        new Candidate(
            new StrategyCode(ShadowTest::classFile),
            "new",
            "",
            Map.of(),
            old -> old.with(draft -> draft.parameters.putAll(changed)));
    live = origin.newGroup();
    comparison = new Comparison(Integer::toString, directory, line -> {}, true);
    shadow = new Shadow(origin, live, candidate, comparison);
    if (atOnce) {
      shadow.startAtOrigin();
    }
    for (Entry entry :
        List.of(
            new Entry.Rules(Entry.Rules.LATEST, nowNs),
            new Entry.Grant(0, Site.NORTH, 1),
            new Entry.Session(Sequences.first(1), nowNs, true))) {
      log(entry);
    }
  }

  private void log(Entry entry) {
    apply(Entry.CODEC.encode(entry, record, Records.body(0)));
  }

  private static byte @Nullable [] classFile(String name) {
    String file = name.replace('.', '/');
    if (!file.endsWith("$Bidder")) {
      return null;
    }
    try (InputStream in = ShadowTest.class.getResourceAsStream("/" + file + ".class")) {
      return Objects.requireNonNull(in).readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void trade(long price, long size) {
    nowNs += 5 * MS;
    apply(
        Ticks.putSingle(
            record, Records.body(0), nowNs, Ticks.firstWord(TickKind.TRADE, 0, price), size));
  }

  private Order oldestIntent() {
    Order order = new Order();
    assertThat(shadow.liveReplica().outbox().next(0, order)).isTrue();
    return order;
  }

  private Order accept() {
    Order order = oldestIntent();
    report(Report.Type.ACCEPTED, order, 0, order.quantity);
    return order;
  }

  private void fill(Order order, long quantity, long leaves) {
    report(Report.Type.FILL, order, quantity, leaves);
  }

  private void report(Report.Type type, Order order, long filled, long leaves) {
    Report report = new Report();
    report.type = type;
    report.timeNs = nowNs;
    report.epoch = shadow.liveReplica().epoch();
    report.order.copyFrom(order);
    report.fillQuantity = filled;
    report.fillPrice = order.price;
    report.leavesQuantity = leaves;
    apply(report.write(record, Records.body(0)));
  }

  private void apply(int bodyLength) {
    live.apply(record, Records.putHeader(record, 0, ++position, bodyLength));
    shadow.apply(record, 0);
  }

  private long position() {
    return shadow.replica().orElseThrow().holdings().get(0).quantity();
  }

  private String finish() throws IOException {
    Replica own = shadow.replica().orElseThrow();
    assertThat(own.contradiction() + own.fault()).isEmpty();
    assertThat(own.outbox().size()).isZero();
    comparison.close();
    return comparison.tally();
  }
}
