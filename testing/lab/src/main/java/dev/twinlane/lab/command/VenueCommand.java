package dev.twinlane.lab.command;

import dev.twinlane.exchange.ExchangeConfig;
import dev.twinlane.fixvenue.FixVenues;
import dev.twinlane.fixvenue.VenueConfig;
import dev.twinlane.fixvenue.VenueRules;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.LoginSettings;
import dev.twinlane.host.Console;
import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.wire.Instrument;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Stands in for the venue that a cluster is configured for. */
@Command(
    name = "venue",
    description = {
      "Plays the FIX venue that a cluster.toml names, on this machine, until Ctrl-C.",
      "It then writes its record of orders, fills and positions."
    })
final class VenueCommand implements Callable<Integer> {
  private static final double MOST_TICKS_PER_SECOND = 100_000;

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "DIR",
      description = "The cluster whose port, CompIDs and symbols it takes.")
  Path cluster = Path.of("");

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "Where it keeps its sequence numbers and its record. Keep it with the cluster.")
  Path directory = Path.of("");

  @Option(
      names = "--ticks-per-second",
      paramLabel = "N",
      description = "The pace of its generated market. Default: ${DEFAULT-VALUE}.")
  int ticksPerSecond = 200;

  @Option(
      names = "--surprise-ratio",
      paramLabel = "SHARE",
      description = "The share of fills that it busts or corrects, and of orders that it restates.")
  double surpriseRatio;

  @Option(names = "--venue", paramLabel = "NAME", description = "Which of several venues it plays.")
  String name = "";

  @Option(
      names = "--built-in",
      description = "Runs the sessions on the venue's own engine, which is faster than QuickFIX/J.")
  boolean builtIn;

  private final PrintStream out;

  VenueCommand(PrintStream out) {
    this.out = out;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    VenueConfig config = configure(ClusterFiles.read(cluster));
    FixVenues venue =
        new FixVenues(List.of(config), line -> out.println(Console.format("venue", "note", line)));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(venue)));
    venue.open();
    out.printf(
        "%s listens at 127.0.0.1:%d, and its market is moving. Ctrl-C stops it.%n",
        config.compId(), config.ports().get(0));
    new CountDownLatch(1).await();
    return 0;
  }

  private VenueConfig configure(ClusterConfig config) {
    if (config.venues().isEmpty()) {
      throw new BadInputException(cluster + " has no [venues.NAME] in its cluster.toml");
    }
    FixSettings venue =
        config.venues().stream()
            .filter(
                one -> one.name().equals(name) || (name.isEmpty() && config.venues().size() == 1))
            .findAny()
            .orElseThrow(
                () ->
                    new BadInputException(
                        "--venue must be one of "
                            + config.venues().stream().map(FixSettings::name).toList()));
    if (venue.tls() || !List.of("127.0.0.1", "localhost").contains(venue.host())) {
      throw new BadInputException(
          "the test venue listens at 127.0.0.1 without TLS; give " + venue.name() + " that host");
    } else if (!venue.loginsInUse().stream().allMatch(login -> isAtItsVenue(venue, login))) {
      throw new BadInputException(
          "the test venue has one port and one CompID, so each login of %s needs the target %s, and %s:%d among its addresses"
              .formatted(venue.name(), venue.target(), venue.host(), venue.port()));
    } else if (ticksPerSecond < 1 || ticksPerSecond > MOST_TICKS_PER_SECOND) {
      throw new BadInputException("--ticks-per-second must be from 1 to 100000");
    }
    List<Instrument> symbols = venue.tickers();
    // A generated market names its symbols by their numbers.
    List<Instrument> sizes =
        IntStream.range(0, symbols.size()).mapToObj(i -> symbols.get(i).called("S" + i)).toList();
    MarketConfig market = MarketConfig.steady(symbols.size(), ticksPerSecond).withListings(sizes);
    return new VenueConfig(
        ExchangeConfig.of(
                1L + venue.number(),
                market,
                ExchangeConfig.ENDLESS,
                0,
                0,
                config.topology().settings(),
                List.of())
            .withSurprises(surpriseRatio),
        symbols.stream().map(Instrument::name).toList(),
        VenueConfig.Share.ALL,
        List.of(venue.port()),
        venue.target(),
        senders(venue, venue.loginsWithRetired()),
        senders(venue, venue.dataLogins()),
        senders(venue, venue.dropCopyLogins()),
        new VenueRules(
                builtIn ? VenueRules.Engine.BUILT_IN : VenueRules.Engine.QUICKFIX,
                0,
                false,
                venue.session().failover().crossCancel())
            .speaking(venue.session().version().beginString()),
        Map.of(),
        directory);
  }

  private static boolean isAtItsVenue(FixSettings venue, String login) {
    LoginSettings own = venue.settingsOf(login);
    LoginSettings.Place place = new LoginSettings.Place(venue.host(), venue.port());
    return own.target().equals(venue.target())
        && own.north().places().contains(place)
        && own.south().places().contains(place);
  }

  private static List<String> senders(FixSettings venue, List<String> logins) {
    return logins.stream().map(login -> venue.settingsOf(login).sender()).toList();
  }

  private void stop(FixVenues venue) {
    try {
      venue.close();
      long rows = venue.writeRecord(directory, List.of());
      venue.writePositions(directory);
      out.printf("Its record of %d orders is in %s.%n", rows, directory);
      // Ctrl-C is how this command is meant to end, so it is no failure.
      Runtime.getRuntime().halt(0);
    } catch (IOException e) {
      out.println("Its record could not be written: " + Failures.reason(e));
    }
  }
}
