package dev.twinlane.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.options.AriaRole;
import dev.twinlane.admin.client.Credentials;
import dev.twinlane.admin.client.Operator;
import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.exchange.hosted.SimulatedExchange;
import dev.twinlane.io.Site;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.wire.Deployment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of real processes that trades, a browser, and the ways to work its page. */
abstract class DashboardRig {
  static final String NODE = "node --print-command";
  static final Duration PATIENCE = Duration.ofSeconds(60);

  static final String ODD = "a.b_c";

  /** No such name can be deployed any more, but an older log may hold one. */
  static final String HOSTILE = "'><img src=x onerror=alert(1)>&amp;</td>";

  static final String HOSTILE_REASON = "<script>alert(2)</script><b id=planted>";
  static final List<String> NAMES = List.of("maker-2", "maker-10", ODD);

  @TempDir Path directory;
  LocalCluster cluster;
  Operator operator;
  Chromium chromium;
  Page page;

  @BeforeEach
  void startCluster() throws Exception {
    assumeTrue(Chromium.find().isPresent(), "this test needs chromium on the PATH");
    cluster = new LocalCluster(directory);
    String market = "market = '" + market() + "'";
    cluster.configure(LocalCluster.toml(directory) + market).succeeded();
    cluster.startAll(NODE);
    cluster.start(NODE, "north.desk");
    cluster.start(NODE, "south.desk");
    operator = new Operator(directory);
    cluster.awaitStatus("no strategy is deployed");
    deploy();
    cluster.run("open-market").succeeded();
    chromium = new Chromium(Chromium.find().orElseThrow());
  }

  Path market() throws IOException {
    return Outcome.ROOT.resolve("scenarios/demo.toml");
  }

  @AfterEach
  void stopAll() throws Exception {
    for (AutoCloseable started : new AutoCloseable[] {chromium, operator, cluster}) {
      if (started != null) {
        started.close();
      }
    }
  }

  void signIn(Page window, String desk, Credentials credentials) {
    window.navigate(url(desk));
    window.getByLabel("Name").fill(credentials.name());
    window.getByLabel("Secret").fill(credentials.secret());
    window.keyboard().press("Enter");
  }

  void deploy() throws IOException {
    byte[] jar =
        Files.readAllBytes(Outcome.ROOT.resolve("sdk/examples/target/twinlane-examples.jar"));
    List<Deployment> deployments = new ArrayList<>();
    for (int number = 0; number < NAMES.size(); number++) {
      Site home = number == 1 ? Site.SOUTH : Site.NORTH;
      deployments.add(
          new Deployment(
              number,
              NAMES.get(number),
              operator.config().topology().preferredLeaders().indexOf(home.other()),
              home,
              1,
              Operator.jarHash(jar),
              "dev.twinlane.examples.MarketMaker",
              Map.of("orders_per_second", "0:20"),
              new int[] {0, 1, 2},
              1 << 20,
              Deployment.Limits.DEFAULTS));
    }
    operator.deploy(jar, deployments, PATIENCE);
  }

  /** Waits until the exchange has answered more orders. */
  void awaitReports() throws Exception {
    long before = exchange().nextReportSequence();
    while (exchange().nextReportSequence() < before + 10) {
      Thread.sleep(100);
    }
  }

  /** Waits until no order rests, and the workers have had an answer to all that they decided. */
  void awaitNothingUnderWay() throws Exception {
    while (exchange().restingOrders() > 0
        || !cluster
            .run("orders --json")
            .out()
            .matches("(?s).*\"orders\" : \\[ ].*\"gaps\" : \\[ ].*")
        || operator.survey(PATIENCE).workers().values().stream()
            .flatMap(worker -> worker.replicas().stream())
            .anyMatch(replica -> replica.outbox() > 0)) {
      Thread.sleep(100);
    }
  }

  ExchangeControl.Status exchange() throws IOException {
    return (ExchangeControl.Status)
        SimulatedExchange.ask(operator::ask, new ExchangeControl.GetStatus(false), PATIENCE);
  }

  String url(String desk) {
    return ClusterFiles.read(directory).desk(desk).url() + "/";
  }

  void confirm(String verb, String outcome) {
    confirm(verb, outcome, "Close");
  }

  void confirm(String verb, String outcome, String dismissal) {
    // The board can show a halt by a worker's latch, one look before it shows the log's entry.
    assertThat(page.locator("#confirmation")).not().containsText("Not in the log yet");
    button(verb).click();
    awaitText("dialog [role=status]", outcome);
    button(dismissal).click();
  }

  void loseTheAnswer(String verb, String route) {
    loseTheAnswer(verb, route, 200);
  }

  void loseTheAnswer(String verb, String action, int status) {
    page.route(
        url -> url.contains("/api/" + action + "?"),
        route -> {
          assertThat(route.fetch().status()).isEqualTo(status);
          route.abort();
        },
        new Page.RouteOptions().setTimes(1));
    button(verb).click();
    awaitText("dialog [role=status]", "did not answer");
  }

  void fill(String... namesAndValues) {
    for (int i = 0; i < namesAndValues.length; i += 2) {
      page.locator("#confirmation [name=" + namesAndValues[i] + "]").fill(namesAndValues[i + 1]);
    }
  }

  void press(String... keys) {
    List.of(keys).forEach(page.keyboard()::press);
  }

  void awaitText(String selector, String text) {
    assertThat(page.locator(selector)).containsText(text);
  }

  Locator button(String name) {
    return page.getByRole(
        AriaRole.BUTTON, new Page.GetByRoleOptions().setName(name).setExact(true));
  }

  Locator button(Pattern name) {
    return page.getByRole(AriaRole.BUTTON, new Page.GetByRoleOptions().setName(name));
  }

  Locator row(String name) {
    return page.locator("#strategies tbody tr")
        .filter(new Locator.FilterOptions().setHasText(name));
  }
}
