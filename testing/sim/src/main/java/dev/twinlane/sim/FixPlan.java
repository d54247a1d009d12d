package dev.twinlane.sim;

import dev.twinlane.fakes.World;
import dev.twinlane.fakes.fix.FakeFixVenue;
import dev.twinlane.fakes.fix.Quirk;
import dev.twinlane.gateway.Failover;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.SessionRules;
import dev.twinlane.gateway.TradingCalendar;
import dev.twinlane.io.Names;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.VenueSymbols;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a seed draws of its FIX venues, besides the days and delays that they share with the
 * exchange.
 *
 * @param venues 1 or 2. The second has half of the symbols, and logins of the same names
 * @param oneLineOnly whether the venue refuses a Logon while the login has a connection
 * @param sessionRejectRatio the share of orders that draw a Reject, which is never sent again
 * @param fillRatio the chance of a fill in each millisecond. Orders rest long only if it is low
 * @param rate the venue's {@code messages_per_second}, or 0
 * @param symbols how many the venues list in all
 */
public record FixPlan(
    int venues,
    List<String> logins,
    List<String> dataLogins,
    boolean oneLineOnly,
    double sessionRejectRatio,
    double fillRatio,
    int rate,
    Set<Quirk> quirks,
    int symbols,
    Failover failover) {
  /** Makes plain venues, which fill often. */
  FixPlan(
      int venues,
      List<String> logins,
      List<String> dataLogins,
      boolean oneLineOnly,
      double sessionRejectRatio) {
    this(
        venues,
        logins,
        dataLogins,
        oneLineOnly,
        sessionRejectRatio,
        0.1,
        0,
        Set.of(),
        Plan.SYMBOLS,
        Failover.NONE);
  }

  FixPlan with(Failover offers) {
    return new FixPlan(
        venues,
        logins,
        dataLogins,
        oneLineOnly,
        sessionRejectRatio,
        fillRatio,
        rate,
        quirks,
        symbols,
        offers);
  }

  static FixPlan draw(Dice dice) {
    int quirksInFour = dice.between(0, 3);
    Set<Quirk> quirks =
        Stream.of(Quirk.values())
            .filter(any -> dice.between(1, 4) <= quirksInFour)
            .collect(Collectors.toCollection(() -> EnumSet.noneOf(Quirk.class)));
    return new FixPlan(
        dice.between(1, 2),
        names("ORDERS", dice.between(1, 3)),
        names("DATA", dice.between(1, 2)),
        dice.oneIn(2),
        dice.oneIn(2) ? 0 : 0.01,
        dice.pick(List.of(0.1, 0.1, 0.02, 0.004)),
        dice.oneIn(4) ? (int) dice.anyScale(100, 400) : 0,
        quirks,
        Plan.SYMBOLS,
        new Failover(dice.oneIn(2), dice.oneIn(2), false, names("COPY", dice.between(0, 2))));
  }

  /**
   * Returns how long the gateway's own request can wait for room. All orders fit in two windows.
   */
  public long longestThrottledNs() {
    int windows = (rate > 0 ? 2 : 0) + (quirks.contains(Quirk.THROTTLES) ? 1 : 0);
    return windows * 1050L * World.MILLISECOND_NS;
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
    Failover offers =
        new Failover(
            failover.evicts(),
            failover.crossCancel(),
            false,
            failover.dropCopyLogins().stream().map(login -> login + suffix).toList());
    return new FixSettings(
            node,
            node,
            FakeFixVenue.PORT,
            false,
            FakeFixVenue.COMP_ID,
            logins.stream().map(login -> login + suffix).toList(),
            dataLogins.stream().map(login -> login + suffix).toList(),
            1,
            IntStream.range(first, first + symbols / venues)
                .mapToObj(Instrument::numbered)
                .toList())
        .with(
            new SessionRules(rate, List.of(), List.of(), TradingCalendar.NONE, false).with(offers))
        .numbered(number);
  }

  private static List<String> names(String prefix, int count) {
    return IntStream.rangeClosed(1, count).mapToObj(number -> prefix + number).toList();
  }
}
