package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.twinlane.api.Context;
import dev.twinlane.api.Denial;
import dev.twinlane.api.Side;
import dev.twinlane.api.TickKind;
import dev.twinlane.api.Ticket;
import dev.twinlane.engine.orders.Inventory;
import dev.twinlane.engine.orders.UnevenLeg;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.Report;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BasketsTest {
  private static final int LEGS = 1000;
  private static final int[] SYMBOLS =
      IntStream.concat(Arrays.stream(Rig.SYMBOL_IDS), IntStream.range(102, 100 + LEGS)).toArray();
  private static final Deployment.Limits LIMITS =
      new Deployment.Limits(500_000_000, 1000, 100, Deployment.Limits.USUAL_OPEN_ORDERS, 8192);

  private final Rig rig = new Rig(LIMITS, Guards.DEFAULTS, SYMBOLS);

  @BeforeEach
  void priceAll() {
    Arrays.stream(SYMBOLS).forEach(id -> rig.apply(rig.log.tick(TickKind.TRADE, id, 100, 1)));
  }

  @Test
  void aThousandLegsAreSavedOrDeniedWhole() {
    assertThat(send(basket -> basket.add(Side.BUY, 5, 0, 100))).isEqualTo(Denial.QUANTITY);
    assertThat(send(basket -> basket.add(Side.BUY, 5, 1, 100))).isEqualTo(Denial.RATE);
    assertThat(rig.<Denial>ask(context -> context.basket().send().denial()))
        .isEqualTo(Denial.QUANTITY);
    assertThat(rig.intents).isEmpty();

    assertThat(send(basket -> basket)).isEqualTo(Denial.NONE);
    assertThat(rig.outbox()).hasSize(LEGS);
    rig.report(Report.Type.CANCELLED_UNSENT, rig.intents.get(0));
    assertThat(rig.heard).hasSize(LEGS).allMatch(event -> event.startsWith("unsent"));
    assertThat(rig.replica.ledger().groups().list()).isEmpty();
  }

  @Test
  void legsInOneSymbolAddUpHoweverFarApart() {

    assertThat(send(basket -> basket.add(Side.SELL, 5, 50, 100).add(Side.BUY, 5, 91, 100)))
        .isEqualTo(Denial.POSITION);
    assertThat(send(basket -> basket.add(Side.SELL, 5, 50, 100).add(Side.BUY, 5, 90, 100)))
        .isEqualTo(Denial.RATE);
  }

  @Test
  void unhedgedListsTheShortLegsUntilHedgesNameTheirBaskets() {
    tradeAllBut(255);
    tradeAllBut(-1);
    long third = tradeAllBut(999);
    assertThat(Inventory.of(rig.replica).uneven())
        .extracting(UnevenLeg::symbolId, UnevenLeg::missing)
        .containsExactlyInAnyOrder(tuple(SYMBOLS[255], 10L), tuple(SYMBOLS[999], 10L));

    rig.clock(rig.replica.timeNs() + 1_000_000_000);
    rig.tick(context -> context.order(Side.BUY, 999, 10, 100).hedges(third).send());
    rig.report(Report.Type.ACCEPTED, rig.last());
    rig.fill(rig.last(), 10, 0);
    assertThat(Inventory.of(rig.replica).uneven())
        .extracting(UnevenLeg::symbolId)
        .containsExactly(SYMBOLS[255]);
  }

  @Test
  void anOldLogStillEndsAtEightLegs() {
    Rig old = new Rig(LIMITS, Guards.DEFAULTS, SYMBOLS, 2);
    old.tick(BasketsTest::fullBasket);
    assertThat(old.replica.fault()).contains("an order can have 8 legs at most");
  }

  private long tradeAllBut(int rejected) {
    rig.clock(rig.replica.timeNs() + 1_000_000_000);
    rig.intents.clear();
    assertThat(send(basket -> basket)).isEqualTo(Denial.NONE);
    for (int leg = 0; leg < LEGS; leg++) {
      rig.report(
          leg == rejected ? Report.Type.REJECTED : Report.Type.ACCEPTED, rig.intents.get(leg));
      if (leg != rejected) {
        rig.fill(rig.intents.get(leg), 10, 0);
      }
    }
    return rig.intents.get(0).id;
  }

  private Denial send(UnaryOperator<Ticket> more) {
    return rig.ask(context -> more.apply(fullBasket(context)).send().denial());
  }

  private static Ticket fullBasket(Context context) {
    Ticket basket = context.basket();
    IntStream.range(0, LEGS).forEach(symbol -> basket.add(Side.BUY, symbol, 10, 100));
    return basket;
  }
}
