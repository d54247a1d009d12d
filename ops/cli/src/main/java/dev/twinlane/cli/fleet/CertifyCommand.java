package dev.twinlane.cli.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.twinlane.admin.fleet.Spec;
import dev.twinlane.api.Ticket;
import dev.twinlane.cli.Ranges;
import dev.twinlane.desk.FleetRoutes;
import dev.twinlane.desk.VenueRoutes;
import dev.twinlane.desk.client.ApiClient;
import dev.twinlane.desk.client.ApiClients;
import dev.twinlane.desk.http.Response;
import dev.twinlane.gateway.Failover;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Site;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.ClusterFiles;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the example {@code Certifier} on a cluster, so that all of the real path is tried. */
@Command(
    name = "certify",
    sortOptions = false,
    description = {
      "Tries each kind of order, a takeover of each login and a silent holder, at a venue's test environment.",
      "It trades one lot, and reconnects the logins. Exit 0 when every step passes."
    })
public final class CertifyCommand extends RolloutCommand {
  private static final String ROUNDS = "rounds";
  private static final long POLL_NS = 100_000_000L;

  /** No venue gives a silent login up by itself so soon, even at a heartbeat of 1 s. */
  private static final long EVICTS_WITHIN_NS = 1_000_000_000L;

  @Command(name = "venue", description = "Tries a FIX venue.")
  private static final class Family {}

  @Option(
      names = "--symbol",
      required = true,
      paramLabel = "SYMBOL",
      description = "One that trades now, at the venue to certify.")
  String symbol = "";

  @Option(names = "--profile", paramLabel = "N", description = "The profile that its orders name.")
  int profile;

  @Option(
      names = "--jar",
      paramLabel = "JAR",
      description = "The examples' jar (default: this release's).")
  Path jar = Path.of(System.getProperty("twinlane.examples", "twinlane-examples.jar"));

  @Option(names = "--yes", description = "Confirms that this cluster may trade for a test.")
  boolean yes;

  private final String name =
      "certify-" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
  private final Map<String, Boolean> verdicts = new LinkedHashMap<>();

  private final Map<String, String> findings = new LinkedHashMap<>();

  private record Result(
      String venue,
      String strategy,
      boolean passed,
      Map<String, Boolean> steps,
      Map<String, String> findings) {}

  private interface Condition {
    boolean holds() throws IOException;
  }

  private CertifyCommand(PrintStream out) {
    super(out, "deploy");
  }

  public static CommandLine family(PrintStream out) {
    return new CommandLine(new Family()).addSubcommand(new CertifyCommand(out));
  }

  @Override
  protected int run(ApiClients desks) throws IOException {
    Ranges.check("--profile", profile, 0, Ticket.MAX_PROFILE);
    if (!yes) {
      throw new BadInputException(
          "this sends orders that trade, and reconnects each login, at which a venue may cancel all its orders. At a test environment, add --yes");
    }
    ApiClient desk = desks.best();
    ClusterConfig config = ClusterFiles.read(cluster.directory);
    if (config.venues().isEmpty()) {
      throw new BadInputException("this cluster has no [venues.NAME] in its cluster.toml");
    }
    List<String> listedAt =
        desk.read(
                desk.ask(extend("/api/symbols?", "symbol", symbol), null, patience()),
                JsonNode.class)
            .findValuesAsText("venue");
    FixSettings venue =
        config.venues().stream()
            .filter(one -> listedAt.contains(one.name()))
            .findFirst()
            .orElseThrow();
    deploy(desk, name, false);
    try {
      tryOrders(desk);
      for (String login :
          Stream.concat(venue.logins().stream(), venue.dropCopyLogins().stream()).toList()) {
        judge("TAKEOVER_" + login, survivesTakeover(desk, login));
      }
    } finally {
      retire(desk, name);
    }
    deploy(desk, name + "-rest", true);
    try {
      trySilence(desk, venue);
    } finally {
      retire(desk, name + "-rest");
    }
    boolean passed = !verdicts.containsValue(false);
    out.println(
        json
            ? Response.json(new Result(venue.name(), name, passed, verdicts, findings))
                .text()
                .strip()
            : "%s For its orders at %s see twinlane export orders --strategy %s, and explain ID for the FIX messages."
                .formatted(
                    passed
                        ? "Every step passed."
                        : "Some steps FAILED, and a position may be left.",
                    venue.name(),
                    name));
    return passed ? 0 : 1;
  }

  private void retire(ApiClient desk, String strategy) throws IOException {
    desk.ask(
        signed("/api/retire"),
        new FleetRoutes.Steer(strategy, false, true, timeoutSeconds),
        patience().plus(timeout()));
  }

  private void deploy(ApiClient desk, String strategy, boolean rests) throws IOException {
    Uploads uploads = new Uploads();
    Spec spec =
        new Spec(
            "",
            strategy,
            uploads.jar(jar),
            "dev.twinlane.examples.Certifier",
            List.of(symbol),
            List.of(),
            Site.NORTH.label(),
            0,
            Map.of("profile", Integer.toString(profile), "rest", Boolean.toString(rests)),
            Map.of(),
            Map.of(),
            null);
    Response deployed =
        desk.ask(signed("/api/deploy"), prepare(desk, spec, uploads), patience().plus(timeout()));
    if (!deployed.good()) {
      throw new IOException(strategy + " did not start: " + deployed.text());
    }
  }

  private void tryOrders(ApiClient desk) throws IOException {
    for (String step : gauges(desk).keySet()) {
      if (step.equals(ROUNDS)) {
        continue;
      }
      if (!await(() -> gauges(desk).getOrDefault(step, -1L) >= 0)) {
        throw new IOException(
            name
                + " did not get through "
                + step
                + ". The market must be open, and "
                + symbol
                + " must have a price; see twinlane status");
      }
      judge(step, gauges(desk).getOrDefault(step, 0L) == 1);
    }
  }

  /** The strategy places and cancels all the while, and a round ends only when all is answered. */
  private boolean survivesTakeover(ApiClient desk, String login) throws IOException {
    desk.ask(
        signed("/api/login/restart"),
        new VenueRoutes.Restart(login, 0, 0, timeoutSeconds),
        patience());
    if (!await(() -> isOpenAndAnswered(desk, login))) {
      return false;
    }
    long rounds = gauges(desk).getOrDefault(ROUNDS, 0L);
    return await(() -> gauges(desk).getOrDefault(ROUNDS, 0L) > rounds + 1);
  }

  /** Has the holder of a login with a resting order fall silent, and then cancels that order. */
  private void trySilence(ApiClient desk, FixSettings venue) throws IOException {
    if (!await(() -> loginWithOrders(desk, venue).isPresent())) {
      throw new IOException("no order of " + name + "-rest came to rest; see twinlane status");
    }
    String login = loginWithOrders(desk, venue).orElse(venue.logins().get(0));
    Failover said = venue.session().failover();
    LockSupport.parkNanos(venue.session().logonGapNs());
    Response silenced =
        desk.ask(
            signed("/api/login/silence"),
            new VenueRoutes.Silence(login, timeoutSeconds),
            patience());
    if (!silenced.good()) {
      find("SILENT_LOGIN", "not tried: " + silenced.text().strip());
      return;
    }
    long sinceNs = System.nanoTime();
    long endNs = sinceNs + timeout().plusSeconds(4L * venue.heartbeatSeconds()).toNanos();
    boolean cancels = said.crossCancel() && venue.logins().size() > 1 && !said.evicts();
    if (cancels) {
      desk.ask(
          signed("/api/pause"), new FleetRoutes.Steer(name + "-rest", true, false, 1), patience());
    }
    boolean cancelled = false;
    long heldNs = 0;
    JsonNode now = status(desk, login);
    while (!isOpen(now) && heldNs < endNs - sinceNs) {
      heldNs = System.nanoTime() - sinceNs;
      cancelled |= !now.path("hasOrders").asBoolean(true);
      LockSupport.parkNanos(POLL_NS);
      now = status(desk, login);
    }
    boolean evicts = isOpen(now) && heldNs < EVICTS_WITHIN_NS;
    judge("SILENT_" + login, isOpen(now) && (evicts || !said.evicts()));
    find(
        "SILENT_LOGIN",
        !isOpen(now)
            ? "still held after %d s".formatted(heldNs / 1_000_000_000)
            : evicts
                ? "taken over at once; this venue fits takeover = \"evicts\""
                : String.format(
                    Locale.ROOT,
                    "held for %.1f s; this venue fits takeover = \"busy\"",
                    heldNs / 1e9));
    if (cancels && !evicts) {
      judge("CROSS_CANCEL", cancelled);
    } else if (!evicts && !said.evicts()) {
      find("CROSS_CANCEL", "not tried; that takes two logins and cross_cancel = true");
    }
  }

  private Optional<String> loginWithOrders(ApiClient desk, FixSettings venue) throws IOException {
    for (String login : venue.logins()) {
      if (isOpenAndAnswered(desk, login) && status(desk, login).path("hasOrders").asBoolean()) {
        return Optional.of(login);
      }
    }
    return Optional.empty();
  }

  private boolean isOpenAndAnswered(ApiClient desk, String login) throws IOException {
    JsonNode one = status(desk, login);
    return isOpen(one) && one.path("unanswered").asInt() == 0;
  }

  private static boolean isOpen(JsonNode login) {
    return login.path("stage").asText().equalsIgnoreCase(LoginStage.OPEN.name());
  }

  private JsonNode status(ApiClient desk, String login) throws IOException {
    for (JsonNode one : read(desk, "/api/status?fresh=true").findPath("logins")) {
      if (one.path("name").asText().equals(login)) {
        return one;
      }
    }
    return MissingNode.getInstance();
  }

  /** Returns the strategy's gauges, with -1 for those that have no value yet. */
  private Map<String, Long> gauges(ApiClient desk) throws IOException {
    Map<String, Long> values = new LinkedHashMap<>();
    read(desk, "/api/gauges?strategy=" + name)
        .path("gauges")
        .forEach(gauge -> values.put(gauge.path("name").asText(), gauge.path("value").asLong(-1)));
    return values;
  }

  private JsonNode read(ApiClient desk, String target) throws IOException {
    return read(desk, target, patience(), timeout());
  }

  /** Asks again until the timeout, since a replica that was just deployed may not answer yet. */
  static JsonNode read(ApiClient desk, String target, Duration patience, Duration timeout)
      throws IOException {
    long endNs = System.nanoTime() + timeout.toNanos();
    while (true) {
      try {
        return desk.read(desk.ask(target, null, patience), JsonNode.class);
      } catch (IOException unanswered) {
        if (System.nanoTime() > endNs) {
          throw unanswered;
        }
        LockSupport.parkNanos(POLL_NS);
      }
    }
  }

  private boolean await(Condition condition) throws IOException {
    long endNs = System.nanoTime() + timeout().toNanos();
    while (!condition.holds()) {
      if (System.nanoTime() > endNs) {
        return false;
      }
      LockSupport.parkNanos(POLL_NS);
    }
    return true;
  }

  private void find(String subject, String finding) {
    findings.put(subject, finding);
    if (!json) {
      out.println("FOUND " + subject + ": " + finding);
    }
  }

  private void judge(String step, boolean passed) {
    verdicts.put(step, passed);
    if (!json) {
      out.println((passed ? "PASS  " : "FAIL  ") + step);
    }
  }
}
