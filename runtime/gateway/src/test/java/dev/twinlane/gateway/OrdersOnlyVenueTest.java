package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.fix.FakeFixVenue;
import dev.twinlane.gateway.fix.FixVersion;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.StreamMessage;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Venues that have no login for data. */
class OrdersOnlyVenueTest {
  private static FixSettings withoutData(
      String name, String host, String login, String... symbols) {
    return new FixSettings(
        name,
        host,
        FakeFixVenue.PORT,
        false,
        FakeFixVenue.COMP_ID,
        List.of(login),
        List.of(),
        1,
        Stream.of(symbols).map(Instrument::named).toList());
  }

  private final FixSettings far =
      withoutData("far", "far", "A@far", "CCC", "BBB@far")
          .numbered(1)
          .with(Rig.rules(FixVersion.FIX_4_2, 0, false, "broker"));
  private final int twin = far.firstSymbol() + 1;

  private Rig borrowing() {
    return Rig.scripted(new Rig(1, OrderSettings.STANDARD, SessionRules.NONE, List.of(far), "A"));
  }

  @Test
  void aRenameThatPartsASymbolFromItsLenderIsAGap() {
    Rig rig = borrowing();
    rig.world.runFor(4 * SECOND);
    Instrument renamed = Instrument.named("BBB").with(Lineage.NONE.at(1)).renamed("NEW");
    rig.command(new GatewayControl.Relist(1, renamed));
    rig.world.runFor(500 * MS);

    assertThat(rig.lane.feedNews).hasSize(2).last().isInstanceOf(StreamMessage.Gap.class);
  }

  @Test
  void itsSymbolsGetTheTicksAndTheGapsOfTheSameTickersAtAnotherVenue() {
    Rig rig = borrowing();
    rig.lane.save(0, Order.Kind.NEW, 0, 100, rig.timeNs(), SECOND).symbol = twin;
    rig.world.runFor(4 * SECOND);
    assertThat(rig.others.get(0).agent().market.consumed.get(0).get(55)).isEqualTo("BBB");
    assertThat(rig.lane.tickedSymbols).containsExactly(0, 1, twin);
    assertThat(rig.lane.feedNews).as("the open, and no gap").hasSize(1);

    rig.venue.call(venue -> venue.session("DATA1").disconnect());
    rig.world.runFor(100 * MS);
    assertThat(((StreamMessage.Gap) rig.lane.feedNews.get(1)).venues()).isEqualTo(0b11);
  }

  @Test
  void withNoDataAnywhereTimeStillGoesOn() {
    Rig rig = Rig.scripted("A");
    for (Site site : Site.values()) {
      rig.restart(site, was -> withoutData(was.name(), was.host(), "A", "AAA", "BBB"));
    }
    rig.awaitLogins();
    rig.grant(0, Site.NORTH);
    rig.resting();
    rig.world.runFor(3 * SECOND);
    assertThat(rig.timeNs() - rig.lane.feedTimeNs).isLessThan(200 * MS);
  }
}
