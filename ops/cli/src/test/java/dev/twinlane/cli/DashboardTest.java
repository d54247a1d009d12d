package dev.twinlane.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.options.AriaRole;
import dev.twinlane.admin.client.Credentials;
import dev.twinlane.admin.client.Operator;
import dev.twinlane.exchange.ExchangeControl;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Drives the dashboard in Chromium, against real processes. */
@Timeout(600)
class DashboardTest {
  private static final String NODE = "node --print-command";
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /** The command line refuses such a name, but a program can deploy it. */
  private static final String HOSTILE = "\"'><img src=x onerror=alert(1)>&amp;</td>";

  private static final String HOSTILE_REASON = "<script>alert(2)</script><b id=planted>";
  private static final List<String> NAMES = List.of("maker-2", "maker-10", HOSTILE);

  @TempDir Path directory;
  private LocalCluster cluster;
  private Operator operator;
  private Chromium chromium;
  private Page page;

  @BeforeEach
  void startCluster() throws Exception {
    assumeTrue(Chromium.find().isPresent(), "this test needs chromium on the PATH");
    cluster = new LocalCluster(directory);
    String market = "market = '" + Outcome.ROOT + "/scenarios/demo.toml'";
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

  @AfterEach
  void stopAll() throws Exception {
    for (AutoCloseable started : new AutoCloseable[] {chromium, operator, cluster}) {
      if (started != null) {
        started.close();
      }
    }
  }

  @Test
  void anOperatorFollowsAFailoverAndHaltsTrading() throws Exception {
    page = chromium.window();
    for (String desk : List.of("south.desk", "north.desk")) {
      signIn(page, desk, Credentials.read(directory.resolve(Credentials.FILE)));
      awaitText("#user", "admin");
    }

    showsAHealthyCluster();
    sortsAndFilters();
    saysWhenItsViewIsOldOrCannotBeDrawn();
    nobodyElseCanChangeAnything();
    haltsOneStrategyWhoseNameStaysText();
    handsOverOnlyOnceConfirmed();
    followsTheLossOfItsOwnSite();
    haltsEverythingByKeyboard();
    liftsOnlyTheHaltThatItShows();
    liftsTheHalt();
    claimsNothingWithoutAMajority();
    signsOut();

    assertThat(chromium.mishaps).isEmpty();
    assertThat(chromium.requested)
        .allMatch(url -> url.startsWith(url("north.desk")) || url.startsWith(url("south.desk")));
  }

  private void showsAHealthyCluster() {
    awaitText("#trading", "2 from North · 1 from South");
    awaitText("#freshness", "Live");
    awaitText("#lose-north", "Yes");
    awaitText("#lose-south", "Yes");
    assertThat(page.locator("#sites .link.up")).hasCount(5);
    assertThat(row("maker-2")).containsText(Pattern.compile("trading.*North.* ms.*agree"));
    assertThat(row("maker-2").locator("td.number").last())
        .hasText(Pattern.compile("^[+-][\\d,]+\\.\\d\\d$"));
    assertThat(page.locator("#p99 .figure")).hasText(Pattern.compile("\\d m?s"));
    assertThat(page.locator("#charts canvas")).hasCount(2);
  }

  private void sortsAndFilters() {
    Locator names = page.locator("#strategies tbody th");
    button("Strategy").click();
    assertThat(names).hasText(new String[] {HOSTILE, "maker-2", "maker-10"});
    button("Strategy").click();
    assertThat(names).hasText(new String[] {"maker-10", "maker-2", HOSTILE});
    page.getByLabel("Filter strategies").fill("MAKER south");
    assertThat(names).hasText(new String[] {"maker-10"});
    page.getByLabel("Filter strategies").fill("");
    assertThat(names).hasCount(3);
  }

  private void saysWhenItsViewIsOldOrCannotBeDrawn() {
    assertThat(chromium.mishaps).isEmpty();
    alterBoard("\"ageMs\":\\d+", "\"ageMs\":60000");
    awaitText("#stale", "north.desk has no recent view");
    alterBoard("\"links\":", "\"misspelt\":");
    assertThat(page.locator("#broken")).isVisible();
    page.unrouteAll();
    assertThat(page.locator("#broken")).isHidden();
    assertThat(page.locator("#stale")).hasCount(0);
    chromium.mishaps.removeIf(mishap -> mishap.contains("reading 'map'"));
  }

  /** Has the page get the desk's present board with one part replaced, until further notice. */
  private void alterBoard(String pattern, String replacement) {
    String board = page.request().get(url("north.desk") + "api/board").text();
    Route.FulfillOptions altered =
        new Route.FulfillOptions().setBody(board.replaceFirst(pattern, replacement));
    page.route("**/api/board", route -> route.fulfill(altered));
  }

  private void nobodyElseCanChangeAnything() throws IOException {
    try (Page stranger = chromium.window()) {
      for (String path : List.of("", "web/main.js", "web/preact.js", "api/board")) {
        assertThat(stranger.request().get(url("north.desk") + path).status()).isEqualTo(401);
      }
    }
    Credentials onlooker =
        Credentials.parse(cluster.run("user add onlooker --role viewer").succeeded()).orElseThrow();
    try (Page viewer = chromium.window()) {
      signIn(viewer, "north.desk", new Credentials("onlooker", "a guess"));
      assertThat(viewer.getByRole(AriaRole.ALERT)).containsText("the name or secret is wrong");
      signIn(viewer, "north.desk", onlooker);
      assertThat(viewer.locator("#user")).hasText("onlooker, viewer");
      assertThat(viewer.locator("#strategies tbody tr")).hasCount(3);
      assertThat(viewer.locator("button:not(thead *, .controls *, .plain)")).hasCount(0);
      Object statuses =
          viewer.evaluate(
              """
              () => Promise.all(
                Object.entries({halt: {strategy: "*"}, lift: {strategy: "*"}, handover: {target: "north"}})
                  .map(([action, body]) => fetch(`/api/${action}`, {
                    method: "POST",
                    headers: {"Content-Type": "application/json"},
                    body: JSON.stringify(body),
                  }).then((response) => response.status)))
              """);
      assertThat(statuses).isEqualTo(List.of(403, 403, 403));
      cluster.run("user revoke onlooker").succeeded();
      assertThat(viewer.locator("#stale")).containsText("no longer accepted");
    }
    assertThat(cluster.run("status").out()).doesNotContain("halt", "drained");
  }

  private void haltsOneStrategyWhoseNameStaysText() {
    button("Halt " + HOSTILE).click();
    assertThat(page.locator("dialog h2")).hasText("Halt " + HOSTILE + "?");
    page.getByLabel("Reason").fill(HOSTILE_REASON);
    confirm("Halt", "The log holds the halt");
    assertThat(row(HOSTILE)).containsText("halted by admin: " + HOSTILE_REASON);
    awaitText("#trading", "2 of 3");
    awaitText("#alerts", HOSTILE_REASON);
    assertThat(page.locator("body img, body script, #planted")).hasCount(0);

    button("Lift the halt of " + HOSTILE).click();
    confirm("Lift", HOSTILE);
    awaitText("#trading", "3 of 3");
  }

  private void handsOverOnlyOnceConfirmed() {
    button("Hand over south").click();
    page.keyboard().press("Enter");
    assertThat(page.locator("dialog")).hasCount(0);
    assertThat(cluster.run("status").out()).doesNotContain("drained");

    button("Hand over south").click();
    confirm("Hand over", "No strategy emits from south");
    awaitText("#trading", "3 from North · 0 from South");
    button("Undo the handover of south").click();
    confirm("Undo", "may return");
    awaitText("#trading", "2 from North · 1 from South");
    awaitText("#lose-north", "Yes");
  }

  private void followsTheLossOfItsOwnSite() throws IOException {
    cluster.stop("north.desk");
    cluster.powerOff("north.log");
    cluster.powerOff("north.worker1");
    awaitText("#stale", "north.desk does not answer");
    awaitText("#freshness", "Not live");
    awaitText("#lose-south", "Unknown");

    page.locator("#stale a").click();
    awaitText("#trading", "0 from North · 3 from South");
    awaitText("#freshness", "Live");
    assertThat(page.locator("#lose-south .figure")).containsText("No");
    awaitText("#lose-north", "It is lost");
    awaitText("#trading", "3 without a standby");
    assertThat(page.getByLabel("north to south: down")).isVisible();
    assertThat(row("maker-2")).containsText(Pattern.compile("South.*away.*none.*unchecked"));
    awaitText("#site-north", "unreachable");
    awaitText("#alerts", "SiteLost");
    assertThat(page.locator("#timeline")).containsText(Pattern.compile("grant.*maker-2.*south"));
  }

  private void haltsEverythingByKeyboard() throws Exception {
    awaitReports();
    page.locator("header a").focus();
    press("Tab", "Enter");
    assertThat(page.locator("dialog h2")).hasText("Halt all strategies?");
    assertThat(button("Go back")).isFocused();
    press("Shift+Tab", "Shift+Tab", "Space", "Tab", "Tab", "Tab", "Enter");
    awaitText("dialog", "2 nodes not reached");
    assertThat(page.locator("dialog li b")).hasText(new String[] {"north.log", "north.worker1"});
    awaitText("dialog", "asked to cancel resting orders");
    press("Escape");
    awaitText("#trading", "3 halted");

    while (exchange().restingOrders() > 0) {
      Thread.sleep(100);
    }
    Thread.sleep(1000);
    long reports = exchange().nextReportSequence();
    Thread.sleep(2000);
    assertThat(exchange().nextReportSequence()).as("reports while halted").isEqualTo(reports);
  }

  private void liftsOnlyTheHaltThatItShows() {
    button("Lift the halt of all strategies").click();
    awaitText("dialog li", "3 strategies, by admin");
    cluster.run("halt maker-2 --reason newer").succeeded();
    confirm("Lift", "STILL HALTED, under a newer halt: maker-2, by admin: newer");
    awaitText("#trading", "2 of 3");
  }

  private void liftsTheHalt() throws Exception {
    button("Lift the halt of all strategies").click();
    confirm("Lift", "Lifted the halt of maker-2, by admin: newer");
    awaitText("#trading", "3 of 3");
    awaitReports();
  }

  private void claimsNothingWithoutAMajority() throws IOException {
    cluster.powerOff("witness");
    awaitText("#trading", "The nodes out of reach may be trading");
    assertThat(row("maker-2")).containsText("unknown");
    button("Halt all strategies").click();
    confirm("Halt", "Halted only in part");
    assertThat(row("maker-2")).containsText("not in the log yet");
  }

  private void signsOut() {
    button("Sign out").click();
    page.locator("dialog button[type=submit]").click();
    awaitText("h1", "Sign in");
    assertThat(page.request().get(url("south.desk") + "api/board").status()).isEqualTo(401);
  }

  private void signIn(Page window, String desk, Credentials credentials) {
    window.navigate(url(desk));
    window.getByLabel("Name").fill(credentials.name());
    window.getByLabel("Secret").fill(credentials.secret());
    window.keyboard().press("Enter");
  }

  private void deploy() throws IOException {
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
  private void awaitReports() throws Exception {
    long before = exchange().nextReportSequence();
    while (exchange().nextReportSequence() < before + 10) {
      Thread.sleep(100);
    }
  }

  private ExchangeControl.Status exchange() throws IOException {
    return (ExchangeControl.Status)
        operator.askExchange(new ExchangeControl.GetStatus(false), PATIENCE);
  }

  private String url(String desk) {
    return ClusterFiles.read(directory).desk(desk).url() + "/";
  }

  private void confirm(String verb, String outcome) {
    button(verb).click();
    awaitText("dialog [role=status]", outcome);
    button("Close").click();
  }

  private void press(String... keys) {
    List.of(keys).forEach(page.keyboard()::press);
  }

  private void awaitText(String selector, String text) {
    assertThat(page.locator(selector)).containsText(text);
  }

  private Locator button(String name) {
    return page.getByRole(
        AriaRole.BUTTON, new Page.GetByRoleOptions().setName(name).setExact(true));
  }

  private Locator row(String name) {
    return page.locator("#strategies tbody tr")
        .filter(new Locator.FilterOptions().setHasText(name));
  }
}
