package dev.twinlane.lab.rig;

import dev.twinlane.exchange.ExchangeConfig;
import dev.twinlane.fixvenue.FixVenues;
import dev.twinlane.fixvenue.VenueConfig;
import dev.twinlane.gateway.Failover;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.OrderSettings;
import dev.twinlane.gateway.SessionRules;
import dev.twinlane.io.Site;
import dev.twinlane.lab.scenario.FixTerms;
import dev.twinlane.lab.scenario.Scenario;
import dev.twinlane.lab.shaper.Shaper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One of a scenario's FIX venues, as the cluster and as the venue itself are told of it.
 *
 * @param ports one for both sites, or one for each if the venue evicts
 */
record VenueWiring(Scenario scenario, int number, List<Integer> ports) {
  static VenueWiring of(Scenario scenario, int number, Ports free) throws IOException {
    // The lab's own line to all venues has the port after the first one's.
    int port = number == 0 ? free.takeRun(2) : free.take();
    boolean evicts = scenario.venue().fix().rules().evicts();
    return new VenueWiring(scenario, number, evicts ? List.of(port, free.take()) : List.of(port));
  }

  int portFor(Site site) {
    return ports.get(site.ordinal() % ports.size());
  }

  FixSettings settings() {
    List<String> symbols = scenario.symbols();
    return new FixSettings(
            number == 0 ? "lab" : "lab" + (number + 1),
            "127.0.0.1",
            ports.get(0),
            false,
            "VENUE",
            logins("ORDERS", terms().logins()),
            logins("DATA", scenario.cluster().feed() ? 0 : FixTerms.ADVISED_LOGINS),
            terms().rules().leastHeartbeatSeconds(),
            IntStream.range(0, symbols.size())
                .filter(share()::has)
                .mapToObj(symbol -> scenario.venue().market().instrument(symbols.get(symbol)))
                .toList())
        .numbered(number)
        .with(
            SessionRules.NONE.with(
                new Failover(
                    terms().rules().evicts(),
                    terms().rules().crossCancel(),
                    false,
                    logins("COPY", terms().dropCopy() ? FixTerms.ADVISED_LOGINS : 0))))
        .with(OrderSettings.standard(FixVenues.SELF_TRADE_TAG));
  }

  VenueConfig config(ExchangeConfig exchange, Path home) {
    FixSettings ours = settings();
    return new VenueConfig(
        exchange,
        scenario.symbols(),
        share(),
        ports,
        ours.target(),
        ours.logins(),
        ours.dataLogins(),
        ours.dropCopyLogins(),
        terms().rules(),
        Stream.of(Site.values()).collect(Collectors.toMap(Shaper::addressOf, Site::label)),
        home.resolve(ours.name()));
  }

  private FixTerms terms() {
    return scenario.venue().fix();
  }

  private VenueConfig.Share share() {
    return new VenueConfig.Share(number, terms().venues());
  }

  /** The numbers run on from one venue to the next, so each name is unique in the record. */
  private List<String> logins(String kind, int count) {
    return IntStream.rangeClosed(1, count).mapToObj(i -> kind + (number * count + i)).toList();
  }
}
