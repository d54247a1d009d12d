package dev.twinlane.admin.audit;

import static dev.twinlane.wire.Report.Type.ACCEPTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Side;
import dev.twinlane.fakes.World;
import dev.twinlane.node.admin.Reported;
import dev.twinlane.output.Spelling;
import dev.twinlane.trail.Trail;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Exports have every order, with all its terms. */
class ExportedOrdersTest extends AuditFixture {
  @Test
  void aDayHasItsOrdersWhoseCausesAreOlderThanItsOpen() throws IOException {
    List<List<String>> days = List.of(tradeDay(1), tradeDay(2), tradeDay(3));
    lane.settle();

    for (int day = 1; day <= days.size(); day++) {
      String number = Integer.toString(day);
      Filter filter = Filter.parse("orders", "", "", number, "", "");
      assertThat(ids(filter, archive)).isEqualTo(days.get(day - 1));
      assertThat(export(filter, archive)).allMatch(row -> row.get("day").equals(number));
    }
  }

  /**
   * Logs an order for the opening auction, its replace, one on an old trade, and some up to after
   * hours.
   */
  private List<String> tradeDay(int day) {
    lane.timeNs += DAY_NS / 2;
    Order forAuction = order(lane.ticks(1), 0);
    forAuction.auction = Order.Auction.OPEN;
    log(ACCEPTED, forAuction, 100);
    Order replace = order(lane.ticks(1), 0);
    replace.kind = Order.Kind.REPLACE;
    replace.rootId = forAuction.id;
    log(ACCEPTED, replace, 100);
    lane.timeNs += DAY_NS / 100;
    lane.add(new Entry.Session(Sequences.first(day), lane.timeNs, true));
    Order onOldTrade = order(lane.ticks(1), 0);
    onOldTrade.causeTimeNs -= DAY_NS;
    log(ACCEPTED, onOldTrade, 100);
    List<String> ids =
        new ArrayList<>(List.of(id(forAuction).text(), id(replace).text(), id(onOldTrade).text()));
    ids.addAll(trade(100));
    lane.timeNs += DAY_NS / 2;
    lane.add(new Entry.Session(Sequences.first(day) + 9999, lane.timeNs, false));
    ids.addAll(trade(1));
    return ids;
  }

  @Test
  void aFillInAnAuctionBeforeTheOpenIsOfTheComingDay() throws IOException {
    List<List<String>> days = new ArrayList<>();
    for (int day = 1; day <= 3; day++) {
      lane.timeNs += DAY_NS / 2;
      Order forAuction = order(lane.ticks(1), 0);
      forAuction.auction = Order.Auction.OPEN;
      fill(forAuction, 100, 123_400, 0);
      days.add(new ArrayList<>(List.of(id(forAuction).text())));
      days.get(day - 1).addAll(tradeDay(day).stream().skip(3).toList());
    }
    lane.settle();

    for (int day = 1; day <= days.size(); day++) {
      String number = Integer.toString(day);
      Filter filter = Filter.parse("fills", "", "", number, "", "");
      assertThat(ids(filter, archive)).isEqualTo(days.get(day - 1));
      assertThat(export(filter, archive)).allMatch(row -> row.get("day").equals(number));
      List<Integer> orderDays = new ArrayList<>();
      audit(List.of(archive)).select(filter, false).read(row -> orderDays.add(row.orderDay()));
      assertThat(orderDays).containsOnly(day);
    }
  }

  @Test
  void aPollerIsGivenNoEndThatABustMayStillPrecede() throws IOException {
    trade(1);
    lane.settle();
    long settledNs = lane.timeNs + World.SECOND_NS;
    var coverage =
        new Coverage(
            Optional.empty(), new Reported(settledNs + DAY_NS, 1), new Reported(settledNs, 1));
    Trail trail = Audit.trailIn(List.of(archive), ScriptedLane.CLUSTER, 0);
    var audit =
        new Audit(ScriptedLane.CLUSTER, Map.of(0, List.of(trail)), any -> "S", any -> coverage);
    Filter poll = Filter.parse("fills", "", "", "", "", "").since(Spelling.time(lane.timeNs));

    assertThat(audit.select(poll, false).until()).contains(Spelling.time(settledNs));
  }

  @Test
  void ordersAndFillsBearAllTerms() throws IOException {
    Order order = order(lane.ticks(1), 0);
    order.side = Side.SELL;
    order.shortSale = true;
    order.postOnly = true;
    order.auction = Order.Auction.CLOSE;
    order.profile = 2;
    order.selfTradeGroup = 7;
    order.maxAgeNs = 500;
    Report accepted = report(ACCEPTED, order);
    accepted.details =
        new Report.Details("", "", "", "", "", "", "35=D|52=20310314-00:00:00.001|", "");
    lane.report(accepted);
    fill(order, 100, 123_400, 0);
    lane.settle();

    Map<String, String> terms =
        Map.of(
            "short_sale", "true",
            "post_only", "true",
            "fill_or_kill", "false",
            "auction", "close",
            "profile", "2",
            "self_trade_group", "7");
    assertThat(export(everything(), archive).get(0).toMap())
        .containsAllEntriesOf(terms)
        .containsEntry("max_age_ns", "500")
        .containsEntry("sent_time", "2031-03-14T00:00:00.001000000Z");
    assertThat(export(Filter.parse("fills", "", "", "", "", ""), archive).get(0).toMap())
        .containsAllEntriesOf(terms);
  }
}
