package dev.twinlane.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.options.AriaRole;
import dev.twinlane.admin.client.Credentials;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Drives the dashboard in Chromium, against real processes. */
@Timeout(600)
class DashboardTest extends DashboardRig {
  private static final String LONG_NAME =
      "equities-market-making-northern-europe-large-caps-second-half-7";

  @Test
  void anOperatorFollowsAFailoverAndHaltsTrading() throws Exception {
    page = chromium.window();
    for (String desk : List.of("south.desk", "north.desk")) {
      signIn(page, desk, Credentials.read(directory.resolve(Credentials.FILE)));
      awaitText("#user", "admin");
    }

    showsAHealthyCluster();
    sortsAndFilters();
    showsFillsAsTheyCome();
    saysWhenItsViewIsOldOrCannotBeDrawn();
    nobodyElseCanChangeAnything();
    haltsOneStrategyForAReasonThatStaysText();
    opensAStrategyAndSteersIt();
    makesAllReduceOnly();
    noticesThatTheOtherDeskIsSilent();
    handsOverOnlyOnceConfirmed();
    followsTheLossOfItsOwnSite();
    keepsCancelledIntentsUntilTheyAreAcknowledged();
    declaresTheSiteGone();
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
    assertThat(button("Total P&L")).isVisible();
    assertThat(page.locator("#timeline time").first()).containsText("UTC");
  }

  private void showsFillsAsTheyCome() {
    button("Fills").click();
    Locator newest = page.locator("#fills tbody tr").first();
    assertThat(newest).containsText(Pattern.compile("fillS\\d+(buy|sell)\\d"));
    assertThat(newest).not().hasText(newest.textContent());
    String order = newest.locator("td").nth(8).textContent();
    assertThat(cluster.run("export fills --partial").succeeded()).contains(order);
    button("Close view").click();
  }

  private void sortsAndFilters() {
    Locator names = page.locator("#strategies tbody th");
    button("Strategy").click();
    assertThat(names).hasText(new String[] {ODD, "maker-2", "maker-10"});
    button("Strategy").click();
    assertThat(names).hasText(new String[] {"maker-10", "maker-2", ODD});
    page.getByLabel("Filter strategies").fill("MAKER south");
    assertThat(names).hasText(new String[] {"maker-10"});
    page.getByLabel("Filter strategies").fill("");
    assertThat(names).hasCount(3);
  }

  private void saysWhenItsViewIsOldOrCannotBeDrawn() {
    assertThat(chromium.mishaps).isEmpty();
    alterBoard("\"ageMs\":\\d+", "\"ageMs\":60000");
    awaitText("#stale", "north.desk has no recent view");
    alterBoard("\"trading\",\"\"", "\"faulted\",\"it threw java.lang.IllegalStateException: no\"");
    awaitText("#strategies", "it threw an error (illegal state): no");
    alterBoard("\"trading\",\"\",\"\"", "\"trading\",\"\",\"MAX_NOTIONAL\"");
    awaitText("#trading", "1 with orders denied");
    alterBoard("0]]}$", "2]]}");
    awaitText("#pnl", "2 positions with no live price");
    awaitText("#pnl .figure", "≈");
    alterBoard(ODD, LONG_NAME);
    assertThat(button(LONG_NAME).evaluate("name => name.scrollWidth <= name.clientWidth"))
        .isEqualTo(true);

    alterBoard(ODD, HOSTILE);
    button(HOSTILE).click();
    assertThat(page.locator("#details h2")).hasText(HOSTILE);
    button("Close view").click();
    button("Halt " + HOSTILE).click();
    assertThat(page.locator("dialog h2")).hasText("Halt " + HOSTILE + "?");
    assertThat(page.locator("body img")).hasCount(0);
    button("Go back").click();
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
      assertThat(viewer.locator("button:not(thead *, .controls *, .plain, .view)")).hasCount(0);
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
      assertThat(viewer.locator("#stale")).containsText("Your sign-in has ended");
      assertThat(viewer.evaluate("fetch('/api/me').then((response) => response.text())").toString())
          .contains("sign-in has ended");
    }
    assertThat(cluster.run("status").out()).doesNotContain("halt", "drained");
  }

  private void haltsOneStrategyForAReasonThatStaysText() {
    button("Halt " + ODD).click();
    assertThat(page.locator("dialog h2")).hasText("Halt " + ODD + "?");
    page.getByLabel("Reason").fill(HOSTILE_REASON);
    confirm("Halt", "The log holds the halt");
    assertThat(row(ODD)).containsText("halted by admin: " + HOSTILE_REASON);
    awaitText("#trading", "2 of 3");
    awaitText("#alerts", HOSTILE_REASON);
    assertThat(page.locator("body img, body script, #planted")).hasCount(0);

    button("Lift the halt of " + ODD).click();
    confirm("Lift", ODD);
    awaitText("#trading", "3 of 3");
  }

  private void opensAStrategyAndSteersIt() {
    button("maker-2").click();
    assertThat(page.locator("#positions tbody tr").first()).containsText(Pattern.compile("^S\\d"));
    awaitText("#open-orders", "resting");
    awaitText("#requests", "accepted");
    awaitText("#own-events", "granted");
    assertThat(page.locator("#details")).not().containsText("Loading");
    assertThat(page.locator("#details")).not().containsText("Not live");
    button("Pause maker-2").click();
    page.getByLabel("Also cancel resting orders").check();
    confirm("Pause", "paused");
    awaitText("#open-orders", "None.");
    page.locator("#details").getByLabel("Resume maker-2").click();
    confirm("Resume", "maker-2");
    awaitText("#open-orders", "resting");
    button("Close view").click();
    awaitText("#trading", "3 of 3");
  }

  private void makesAllReduceOnly() {
    button("Exposure").click();
    awaitText("#exposure tbody", "S0");
    awaitText("#unhedged", "None.");
    button("Close view").click();
    button("Make all strategies reduce-only").click();
    confirm("Reduce only", "Every strategy may send only hedges");
    awaitText("#trading", "3 reduce-only");
    button("End reduce-only for all strategies").click();
    confirm("End reduce-only", "no longer");
    assertThat(page.locator("#trading")).not().containsText("reduce-only");
    awaitText("#trading", "3 of 3");
  }

  private void noticesThatTheOtherDeskIsSilent() throws IOException {
    cluster.stop("south.desk");
    awaitText("#other-desk", "south.desk is silent");
    awaitText("#alerts", "DeskSilent");
    cluster.start(NODE, "south.desk");
    awaitText("#other-desk", "Open south.desk");
  }

  private void keepsCancelledIntentsUntilTheyAreAcknowledged() throws InterruptedException {
    // The page lists the oldest 100, and a slow failover lets more than that expire.
    cluster.run("set * --max-age-ms 60000").succeeded();
    do { // An intent from before the setting may still expire after an acknowledgement.
      cluster.run("acknowledge --all").succeeded();
      Thread.sleep(300);
    } while (page.locator("#cancelled").count() > 0);
    cluster.run("set maker-10 --max-age-ms 1").succeeded();
    awaitText("#cancelled", "maker-10");
    cluster.run("set maker-10 --max-age-ms 60000").succeeded();
    String order = page.locator("#cancelled tbody td:nth-child(3)").last().textContent();
    assertThat(cluster.run("cancelled --unacknowledged --limit 10000").succeeded()).contains(order);
    assertThat(cluster.run("explain " + order).succeeded()).contains("cancelled");
    assertThat(page.locator("body")).not().containsText("Exception");
    assertThat(
            page.evaluate(
                "[...document.querySelectorAll('html, .sheet, .rows')].every((box) => box.scrollWidth <= box.clientWidth)"))
        .as("nothing is cut off at 1280 px")
        .isEqualTo(true);

    button(Pattern.compile("Acknowledge \\d")).click();
    confirm("Acknowledge", "Acknowledged");
    assertThat(page.getByText(order)).hasCount(0);
    assertThat(cluster.run("cancelled --unacknowledged --limit 10000").out()).doesNotContain(order);
    assertThat(cluster.run("cancelled --limit 10000").out()).contains(order);
    assertThat(cluster.run("acknowledge --all").succeeded()).contains("Acknowledged");
    assertThat(page.locator("#cancelled tbody tr:has-text('maker-10')")).hasCount(0);
  }

  private void declaresTheSiteGone() {
    button("Declare north gone").click();
    confirm("Declare gone", "north is declared gone");
    awaitText("#site-north", "declared gone");
  }

  private void handsOverOnlyOnceConfirmed() {
    button("Hand over south").click();
    page.keyboard().press("Enter");
    assertThat(page.locator("dialog")).hasCount(0);
    assertThat(cluster.run("status").out()).doesNotContain("drained");

    button("Hand over south").click();
    confirm(
        "Hand over",
        "No strategy emits from south now. Until the handover is undone, it emits only");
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

    button("Halt all strategies").click();
    awaitText("dialog .detour", "north.desk is silent");
    page.locator("dialog .detour a").click();
    page.waitForURL(url("south.desk"));
    assertThat(page.locator("dialog h2")).hasText("Halt all strategies?");
    button("Go back").click();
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
    button("Make all strategies reduce-only").focus();
    press("Tab", "Enter");
    assertThat(page.locator("dialog h2")).hasText("Halt all strategies?");
    assertThat(button("Go back")).isFocused();
    press("Shift+Tab", "Shift+Tab", "Space", "Tab", "Tab", "Tab", "Enter");
    awaitText("dialog", "2 nodes not reached");
    assertThat(page.locator("dialog li b")).hasText(new String[] {"north.log", "north.worker1"});
    awaitText("dialog", "asked to cancel resting orders");
    press("Escape");
    awaitText("#trading", "3 halted");

    awaitNothingUnderWay();
    long reports = exchange().nextReportSequence();
    Thread.sleep(2000); // a longer wait could only show more
    assertThat(exchange().nextReportSequence()).as("reports while halted").isEqualTo(reports);
  }

  private void liftsOnlyTheHaltThatItShows() {
    button("Lift the halt of all strategies").click();
    awaitText("dialog li", "3 strategies, by admin");
    cluster.run("halt maker-2 --reason newer").succeeded();
    confirm("Lift", "STILL HALTED, under another halt: maker-2, by admin: newer");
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
}
