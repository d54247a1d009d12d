package dev.twinlane.sim;

import dev.twinlane.fakes.fix.FakeFixVenue;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.io.Names;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.VenueSymbols;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a seed draws of its FIX venues, besides the days and delays that they share with the
 * exchange.
 *
 * @param venues 1 or 2. The second has half of the symbols, and logins of the same names
 * @param oneLineOnly whether the venue refuses a Logon while the login has a connection
 * @param sessionRejectRatio the share of orders that draw a Reject, which is never sent again
 */
public record FixPlan(
    int venues,
    List<String> logins,
    List<String> dataLogins,
    boolean oneLineOnly,
    double sessionRejectRatio) {
  static FixPlan draw(Dice dice) {
    return new FixPlan(
        dice.between(1, 2),
        names("ORDERS", dice.between(1, 3)),
        names("DATA", dice.between(1, 2)),
        dice.oneIn(2),
        dice.oneIn(2) ? 0 : 0.01);
  }

  /** Returns the number of one of the plan's symbols. */
  int symbol(int index) {
    return VenueSymbols.first(index % venues) + index / venues;
  }

  List<FixSettings> settings() {
    return List.of(settings(0, Names.EXCHANGE, ""), settings(1, "far", "@far")).subList(0, venues);
  }

  private FixSettings settings(int number, String node, String suffix) {
    int first = VenueSymbols.first(number);
    return new FixSettings(
            node,
            node,
            FakeFixVenue.PORT,
            false,
            FakeFixVenue.COMP_ID,
            logins.stream().map(login -> login + suffix).toList(),
            dataLogins.stream().map(login -> login + suffix).toList(),
            1,
            IntStream.range(first, first + Plan.SYMBOLS / venues)
                .mapToObj(Instrument::numbered)
                .toList())
        .numbered(number);
  }

  private static List<String> names(String prefix, int count) {
    return IntStream.rangeClosed(1, count).mapToObj(number -> prefix + number).toList();
  }
}
