package dev.twinlane.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Prices;
import dev.twinlane.api.TickKind;
import dev.twinlane.engine.LocalLane;
import dev.twinlane.engine.Replayer;
import dev.twinlane.engine.Replica;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Ticks;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The examples that a firm would copy meet a split of 5 for 4, from a price of 100 to 80. */
@SuppressWarnings("NullAway.Init")
class SplitTest {
  private Replica replica;
  private LocalLane lane;
  private long nowNs = ToyMarket.SECOND_NS;

  @Test
  void theTargetBookKeepsItsNewSharesUntilItGetsANewTarget() {
    start("TargetBook");
    lane.appendSignal(1, "research", Map.of("0", "100"));
    assertThat(answerWith(Report.Type.FILL)).containsExactly("BUY 100");

    split();
    quoteBothSides(80);
    fireTimer();
    assertThat(answerWith(Report.Type.FILL)).isEmpty();
    lane.appendSignal(2, "research", Map.of("0", "130"));
    assertThat(answerWith(Report.Type.FILL)).containsExactly("BUY 5");
  }

  @Test
  void theBasketTraderMakesUpItsLegsInNewShares() {
    start("BasketTrader");
    lane.appendTick(nowNs, Ticks.firstWord(TickKind.TRADE, 1, Prices.of(100)), 100);
    fireTimer();
    assertThat(answerWith(Report.Type.CANCELLED)).containsExactly("SELL 5", "BUY 5");

    split();
    quoteBothSides(80);
    lane.appendTick(nowNs, Ticks.firstWord(TickKind.TRADE, 1, Prices.of(100)), 100);
    fireTimer();
    assertThat(answerWith(Report.Type.FILL)).containsExactly("SELL 6", "BUY 5");
  }

  @Test
  void theMakerPairsNoNewBidWithAnOldAsk() {
    start("SkewMaker");
    assertThat(answerWith(Report.Type.CANCELLED)).hasSize(2);

    split();
    quote(TickKind.BID, 80);
    assertThat(answerWith(Report.Type.FILL)).isEmpty();
    assertThat(replica.denials().describe()).isEqualTo("0");
    quote(TickKind.ASK, 80.01);
    assertThat(answerWith(Report.Type.FILL)).hasSize(2);
  }

  private void start(String kind) {
    replica = ToyMarket.start(0, kind, new int[] {0, 1}, "0", 0, Deployment.Limits.DEFAULTS);
    lane = new LocalLane(replica, new Replayer.Listener() {}, nowNs);
    lane.append(new Entry.Session(Sequences.first(1), nowNs, true));
    quoteBothSides(100);
  }

  private void split() {
    lane.append(new Entry.Session(Sequences.first(1), nowNs, false));
    lane.append(
        new Entry.Session(Sequences.first(2), nowNs, true, Map.of(0, new Lineage.Split(1, 5, 4))));
  }

  private void quoteBothSides(double bid) {
    quote(TickKind.BID, bid);
    quote(TickKind.ASK, bid + 0.01);
  }

  private void quote(TickKind kind, double price) {
    lane.appendTick(nowNs, Ticks.firstWord(kind, 0, Prices.of(price)), 100);
  }

  private void fireTimer() {
    nowNs = lane.nextTimerNs(nowNs + ToyMarket.SECOND_NS);
    lane.advanceTo(nowNs);
  }

  /** Accepts and ends each new order, and returns their sides and quantities. */
  private List<String> answerWith(Report.Type end) {
    assertThat(replica.fault()).isEmpty();
    List<String> orders = new ArrayList<>();
    for (Report report = new Report();
        replica.outbox().next(0, report.order);
        report = new Report()) {
      orders.add(report.order.side + " " + report.order.quantity);
      report.timeNs = nowNs;
      report.type = Report.Type.ACCEPTED;
      report.leavesQuantity = report.order.quantity;
      lane.append(report);
      report.type = end;
      report.leavesQuantity = 0;
      report.fillQuantity = end == Report.Type.FILL ? report.order.quantity : 0;
      report.fillPrice = report.order.price;
      lane.append(report);
    }
    return orders;
  }
}
