package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.adapter.FixField;
import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.gateway.OrderSettings.Profile;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Accounts, tags, a dialect, and the messages that reports keep. */
class DialectTest {
  private static final List<Profile> PROFILES =
      List.of(
          new Profile(
              List.of(), 0, "HOUSE", List.of(new FixField(100, "SMART"), new FixField(528, "P"))),
          new Profile(List.of("maker-*"), 0, "MAKERS", List.of()),
          new Profile(List.of(), 1, "", List.of(new FixField(100, "DARK"))),
          new Profile(List.of("pairs"), 2, "PAIRS", List.of()));

  private final Rig rig =
      Rig.scripted(
          new OrderSettings(
              "example-broker",
              "",
              Map.of("lender", "LEND"),
              PROFILES,
              7928,
              List.of("FIRM"),
              List.of(30, 851)),
          "A");

  private String send(Order.Kind kind, long rootId, Consumer<Order> terms) {
    Order order = rig.lane.save(0, kind, rootId, 100, rig.timeNs(), Order.NEVER_EXPIRES);
    terms.accept(order);
    rig.world.runFor(20 * MS);
    return FakeLane.text(order);
  }

  private Report lastReport() {
    return rig.lane.reports.get(rig.lane.reports.size() - 1);
  }

  @Test
  void anOrderAndItsReplaceCarryTheirProfilesAndMarks() {
    String id =
        send(
            Order.Kind.NEW,
            0,
            order -> {
              order.profile = 1;
              order.postOnly = true;
              order.selfTradeGroup = 1;
            });
    rig.send("A", "8", "11=" + id + "|150=0|14=0|151=100|");
    send(Order.Kind.REPLACE, OrderIds.parse(id).id(), order -> {});

    assertThat(rig.market().consumed)
        .hasSize(2)
        .allSatisfy(
            message ->
                assertThat(message.text())
                    .contains("|1=MAKERS|")
                    .endsWith("|18=6|59=0|7928=FIRM|528=P|100=DARK|"));
  }

  @Test
  void anOrderIsNotSentUnderAnothersProfileOrForACloseThatIsOver() {
    send(Order.Kind.NEW, 0, order -> order.profile = 2);
    assertThat(lastReport().details.reason()).endsWith("give maker-0 no profile 2");
    rig.command(new GatewayControl.Close(1));
    send(Order.Kind.NEW, 0, order -> order.auction = Order.Auction.CLOSE);

    assertThat(lastReport().reason).isEqualTo(Reason.AUCTION_OVER);
    assertThat(rig.market().consumed).isEmpty();
  }

  @Test
  void aDialectEditsBothWaysAndItsFailureStopsTheLogin() {
    String id =
        send(
            Order.Kind.NEW,
            0,
            order -> {
              order.side = Side.SELL;
              order.shortSale = true;
              order.auction = Order.Auction.CLOSE;
            });
    assertThat(rig.market().consumed.get(0).text()).endsWith("|114=N|5700=LEND|40=B|59=0|");
    rig.send("A", "8", "11=" + id + "|1=MAKERS|150=F|32=30|31=99|38=100|14=30|30=XNYS|");
    assertThat(rig.lane.story).endsWith("FILL 30, leaves 70");
    assertThat(lastReport().details.account() + " " + lastReport().details.fields())
        .isEqualTo("MAKERS 30=XNYS");
    rig.send("A", "8", "11=" + id + "|150=F|32=30|31=99|14=60|");

    assertThat(rig.login("A").stage()).isEqualTo(GatewayControl.LoginStage.STOPPED);
    assertThat(rig.login("A").problem()).contains("the dialect failed");
  }

  @Test
  void anAnswerKeepsBothMessagesButNoPassword() {
    String id = send(Order.Kind.NEW, 0, order -> order.auction = Order.Auction.OPEN);
    rig.send(
        "A",
        "3",
        "45=" + rig.market().consumed.get(0).number() + "|58=" + Rig.PASSWORD + " has expired|");

    assertThat(lastReport().details.sent())
        .startsWith("8=FIX.4.4|")
        .contains("|11=" + id + "|", "|59=2|");
    assertThat(lastReport().details.received()).contains("|35=3|", "|58=*** has expired|");
    assertThat(lastReport().details.toString()).doesNotContain(Rig.PASSWORD);
  }
}
