package dev.twinlane.sim;

import dev.twinlane.fakes.fix.FakeFixVenue;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.io.Names;
import dev.twinlane.wire.Instrument;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a seed draws of a FIX venue, besides the days and delays that it shares with the exchange.
 *
 * @param oneLineOnly whether the venue refuses a Logon while the login has a connection
 * @param sessionRejectRatio the share of orders that draw a Reject, which is never sent again
 */
public record FixPlan(
    List<String> logins, List<String> dataLogins, boolean oneLineOnly, double sessionRejectRatio) {
  static FixPlan draw(Dice dice) {
    return new FixPlan(
        names("ORDERS", dice.between(1, 3)),
        names("DATA", dice.between(1, 2)),
        dice.oneIn(2),
        dice.oneIn(2) ? 0 : 0.01);
  }

  FixSettings settings() {
    return new FixSettings(
        "broker",
        Names.EXCHANGE,
        FakeFixVenue.PORT,
        false,
        FakeFixVenue.COMP_ID,
        logins,
        dataLogins,
        1,
        IntStream.range(0, Plan.SYMBOLS).mapToObj(Instrument::numbered).toList());
  }

  private static List<String> names(String prefix, int count) {
    return IntStream.rangeClosed(1, count).mapToObj(number -> prefix + number).toList();
  }
}
