package dev.twinlane.gateway.session;

import dev.twinlane.adapter.FixDialect;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.GatewayClock;
import dev.twinlane.gateway.Passwords;
import dev.twinlane.gateway.fix.FixVersion;
import dev.twinlane.gateway.log.Proposer;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.io.Environment;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** What all of a site's connections share. */
public record SiteContext(
    Environment environment,
    FixSettings venue,
    Passwords passwords,
    Tickers tickers,
    Borrowers borrowers,
    FixDialect dialect,
    OrderMapping requests,
    ReportMapping reports,
    GatewayClock clock,
    Schedule schedule,
    Proposer proposer,
    Switchboard switchboard,
    IntSupplier version) {
  public static SiteContext of(
      Environment environment,
      FixSettings venue,
      List<FixSettings> venues,
      Passwords passwords,
      Supplier<GatewayState> state,
      GatewayClock clock,
      Schedule schedule,
      Proposer proposer,
      Switchboard switchboard) {
    FixDialect own = venue.orders().loadDialect();
    FixDialect dialect = venue.session().version() == FixVersion.FIX_4_2 ? new Fix42(own) : own;
    Tickers tickers = new Tickers(venue, () -> state.get().symbols());
    return new SiteContext(
        environment,
        venue,
        passwords,
        tickers,
        Borrowers.of(tickers, venue, venues, () -> state.get().symbols()),
        own,
        new OrderMapping(venue, tickers, dialect),
        new ReportMapping(
            venue,
            tickers,
            dialect,
            () -> state.get().version(),
            id -> state.get().symbolOfOrder(id)),
        clock,
        schedule,
        proposer,
        switchboard,
        () -> state.get().version());
  }

  /** Returns the passwords of all of the venue's logins. One that holds another comes first. */
  List<String> secrets() {
    return venue.allLogins().stream()
        .flatMap(login -> passwords.of(login).stream())
        .distinct()
        .sorted(Comparator.comparingInt(String::length).reversed())
        .toList();
  }
}
