package dev.twinlane.gateway.session;

import dev.twinlane.adapter.FixDialect;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.GatewayClock;
import dev.twinlane.gateway.Passwords;
import dev.twinlane.gateway.log.Proposer;
import dev.twinlane.io.Environment;

/** What all of a site's connections share. */
public record Means(
    Environment environment,
    FixSettings venue,
    Passwords passwords,
    OrderMapping requests,
    ReportMapping reports,
    GatewayClock clock,
    Schedule schedule,
    Proposer proposer) {
  public static Means of(
      Environment environment,
      FixSettings venue,
      Passwords passwords,
      GatewayClock clock,
      Schedule schedule,
      Proposer proposer) {
    FixDialect dialect = venue.orders().loadDialect();
    return new Means(
        environment,
        venue,
        passwords,
        new OrderMapping(venue, dialect),
        new ReportMapping(venue, dialect),
        clock,
        schedule,
        proposer);
  }
}
