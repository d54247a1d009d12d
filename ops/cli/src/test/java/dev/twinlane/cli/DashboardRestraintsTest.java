package dev.twinlane.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.options.BoundingBox;
import dev.twinlane.admin.client.Credentials;
import dev.twinlane.io.Site;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The page shows every restraint, and its dialogs act only on what they showed. */
@Timeout(600)
class DashboardRestraintsTest extends DashboardRig {
  private static final String REASON = "saw java.lang.NullPointerException in maker-10";
  private static final String ORDER_IDS = "#cancelled tbody td:nth-child(3)";

  @Test
  void thePageHidesNothingAndUndoesNothingUnseen() throws Exception {
    page = chromium.window();
    for (String desk : List.of("north.desk", "south.desk")) {
      signIn(page, desk, Credentials.read(directory.resolve(Credentials.FILE)));
      awaitText("#trading", "3 of 3");
    }
    showsEachHaltAndLiftsOneAlone();
    showsWhatLiesUnderAHalt();
    aDialogLeftOpenUndoesNothingNewer();
    aHaltOfAllShowsUntilItIsLifted();
    whatAFrozenDeskHeldUndoesNothingNewer();
    aHandoverAndAMaintenanceEndApart();
    rowsStayUnderThePointerWhenIntentsAreCancelled();
    acknowledgesOnlyTheListedIntents();
    listsTheOldestOfAllLanesAPageAtATime();
    aFrozenDeskIsNotLiveAndPassesTheHaltOnWhole();
    aDeskThatIsCutOffCallsNoSiteLost();
    assertThat(chromium.mishaps).isEmpty();
  }

  private void showsEachHaltAndLiftsOneAlone() {
    Outcome.of(List.of("halt", "maker-2", "--reason", REASON, "--cluster", directory.toString()))
        .succeeded();
    cluster.run("halt --all --reason drill").succeeded();
    awaitText("#trading", "3 halted");
    assertThat(row("maker-2")).containsText(REASON + "; by admin: drill");
    awaitText("#alerts", REASON + "; by admin: drill");
    assertThat(cluster.run("show maker-2").succeeded()).contains(REASON, "drill (halt of all, ID");

    button("maker-10").click();
    awaitText("#own-events", "halt of *");
    assertThat(page.locator("#own-events")).not().containsText("halt of maker-2");
    button("Close view").click();

    button("Lift the halt of all strategies").click();
    assertThat(page.locator("dialog li")).hasCount(2);
    page.locator("dialog").getByLabel("maker-2, by admin: " + REASON).uncheck();
    confirm("Lift", "STILL HALTED, under another halt: maker-2, by admin: " + REASON);
    awaitText("#trading", "2 of 3");
  }

  private void showsWhatLiesUnderAHalt() {
    cluster.run("pause maker-2").succeeded();
    cluster.run("reduce-only --all").succeeded();
    assertThat(row("maker-2")).containsText("also paused, reduce-only");
    awaitText("#trading", "2 reduce-only");
    assertThat(page.locator("#trading .figure")).containsText("2 of 3");
    assertThat(cluster.run("show maker-2").out()).contains("halted, paused, reduce-only");
    assertThat(cluster.run("show maker-10").out()).contains("reduce-only").doesNotContain("active");

    button("Lift the halt of maker-2").click();
    awaitText("#confirmation", "Still paused afterwards: maker-2");
    button("Go back").click();
    button("maker-2").click();
    button("Resume maker-2").click();
    confirm("Resume", "waits only for its halt");
    button("End reduce-only for maker-2").click();
    confirm("End reduce-only", "no longer");
    assertThat(page.locator("#state")).not().containsText("also");
    page.locator("#details").getByLabel("Lift the halt of maker-2").click();
    confirm("Lift", "Lifted");
    button("Close view").click();
  }

  private void aDialogLeftOpenUndoesNothingNewer() throws InterruptedException {
    assertThat(row("maker-2")).containsText("trading");
    button("End reduce-only for all strategies").click();
    cluster.run("reduce-only maker-2 --operator bob").succeeded();
    confirm("End reduce-only", "reduce-only of maker-2 was begun meanwhile by bob", "Go back");
    assertThat(cluster.run("status").out()).contains("reduce-only maker-2, maker-10, " + ODD);
    cluster.run("reduce-only --all --undo").succeeded();

    cluster.run("pause maker-2").succeeded();
    button("Resume maker-2").click();
    cluster.run("set maker-2 --max-notional 1 --runaway-denials 1").succeeded();
    cluster.run("resume maker-2").succeeded();
    cluster.await("show maker-2", "latched off");
    confirm("Resume", "maker-2 was changed meanwhile", "Go back");
    assertThat(cluster.run("show maker-2").out()).contains("latched off");
    cluster.run("set maker-2 --max-notional 500000000").succeeded();
    cluster.run("resume maker-2").succeeded();
    awaitText("#trading", "3 of 3");
    assertThat(row("maker-2").locator(".badge.warning").first()).containsText("trading, denied");

    button("Hand over north").click();
    cluster.run("handover north").succeeded();
    cluster.run("handover north --undo --operator bob").succeeded();
    confirm("Hand over", "was ended meanwhile by bob", "Go back");
  }

  private void aHaltOfAllShowsUntilItIsLifted() {
    cluster.run("halt --all --reason lingers").succeeded();
    NAMES.forEach(name -> cluster.run("lift " + name).succeeded());
    awaitText("#trading", "A halt of all stands for new strategies");
    assertThat(cluster.run("status").out()).contains("new strategies: by admin: lingers");

    button("Lift the halt of all strategies").click();
    confirm("Lift", "Lifted the halt of new strategies");
    assertThat(page.locator("#trading")).not().containsText("A halt of all");
  }

  private void whatAFrozenDeskHeldUndoesNothingNewer() throws Exception {
    button("Halt all strategies").click();
    whileFrozen("Halt", "halt --all", "lift --all");
    awaitText("dialog [role=status]", "NOT HALTED");
    button("Go back").click();
    awaitText("#freshness", "Live");
    assertThat(cluster.run("status").out()).doesNotContain("StrategyHalted");

    button("Halt maker-2").click();
    whileFrozen("Halt", "halt maker-10", "lift maker-10");
    awaitText("dialog [role=status]", "Halted");
    button("Close").click();
    cluster.await("show maker-2", "HALTED");
    cluster.run("lift maker-2").succeeded();

    button("Hand over north").click();
    whileFrozen("Hand over", "handover north", "handover north --undo");
    assertThat(page.locator("dialog [role=status]"))
        .containsText(Pattern.compile("meanwhile|held up"));
    button("Go back").click();
    assertThat(cluster.run("status").out()).doesNotContain("drained");
  }

  /** Confirms the open dialog at a frozen desk, which wakes once the commands are done. */
  private void whileFrozen(String verb, String... commands) throws Exception {
    cluster.signal("south.desk", "STOP");
    try {
      button(verb).click();
      awaitText("#confirmation .detour", "south.desk is silent");
      List.of(commands).forEach(command -> cluster.run(command).succeeded());
    } finally {
      cluster.signal("south.desk", "CONT");
    }
  }

  private void aHandoverAndAMaintenanceEndApart() throws InterruptedException {
    cluster.run("handover north").succeeded();
    cluster.await("maintenance begin north.worker1", "safe to stop");
    awaitText("#site-north", "handed over");
    awaitText("#site-north", "in maintenance");
    button("Undo the handover of north").click();
    confirm("Undo", "STILL IN MAINTENANCE");
    assertThat(page.locator("#site-north")).not().containsText("handed over");
    assertThat(cluster.run("status").out()).contains("drained  north.worker1", "0 from north");
    button("End the maintenance of north.worker1").click();
    button("End maintenance").click();
    assertThat(page.locator("#site-north")).not().containsText("in maintenance");
    press("Escape");
    awaitText("#trading", "2 from North · 1 from South");
  }

  private void rowsStayUnderThePointerWhenIntentsAreCancelled() {
    // From here on only maker-10 has intents cancelled, however busy the machine is.
    cluster.run("set * --max-age-ms 60000").succeeded();
    cluster.run("acknowledge --all").succeeded();
    assertThat(page.locator("#cancelled")).hasCount(0);
    Locator halt = button("Halt maker-10");
    halt.hover();
    BoundingBox aimedAt = halt.boundingBox();
    cluster.run("set maker-10 --max-age-ms 1 --param orders_per_second=0:200").succeeded();
    awaitText("#cancelled tbody", "maker-10");
    page.mouse().click(aimedAt.x + aimedAt.width / 2, aimedAt.y + aimedAt.height / 2);
    assertThat(page.locator("dialog h2")).hasText("Halt maker-10?");
    button("Go back").click();
  }

  private void acknowledgesOnlyTheListedIntents() {
    assertThat(page.locator(ORDER_IDS)).hasCount(100);
    awaitText("#cancelled", "1–100 of");
    List<String> listed = page.locator(ORDER_IDS).allTextContents();
    List<String> before = orders("cancelled --unacknowledged");
    button("Acknowledge 100 intents cancelled unsent").click();
    confirm("Acknowledge", "Acknowledged 100 intents");
    cluster.run("halt maker-10").succeeded();
    cluster.run("set maker-10 --max-age-ms 60000").succeeded();

    before.removeAll(orders("cancelled --unacknowledged"));
    assertThat(before).containsExactlyInAnyOrderElementsOf(listed);
  }

  /** The older intents are in lane 1, which is read after lane 0. */
  private void listsTheOldestOfAllLanesAPageAtATime() {
    cluster.run("acknowledge --all").succeeded();
    cluster.run("lift maker-10").succeeded();
    cluster.run("set * --runaway-denials 100000").succeeded();
    List<String> byLane =
        operator.config().topology().preferredLeaders().get(0) == Site.SOUTH
            ? List.of("maker-2", "maker-10")
            : List.of("maker-10", "maker-2");
    String older = byLane.get(1);
    String newer = byLane.get(0);
    expire(older, 1);
    expire(newer, 401);

    assertThat(page.locator("#cancelled tbody tr").first()).containsText(older);
    assertThat(page.locator("#cancelled tbody tr").first())
        .containsText(Pattern.compile("expired|refused as late"));
    awaitText("#cancelled", "1–100 of");
    List<String> firstPage = page.locator(ORDER_IDS).allTextContents();
    button("Newer").click();
    awaitText("#cancelled", "101–");
    assertThat(page.locator(ORDER_IDS).allTextContents())
        .isNotEmpty()
        .doesNotContainAnyElementsOf(firstPage);
    button("Acknowledge 200 intents cancelled unsent").click();
    loseTheAnswer("Acknowledge", "acknowledge");
    confirm("Acknowledge", "acknowledged already");
    awaitText("#cancelled", "1–100 of");
    awaitText("#cancelled", "Scroll for all 100 rows");
    expire(older, 1);

    page.getByLabel("Cancelled intents of").selectOption(newer);
    awaitText("#cancelled", "1–100 of");
    assertThat(page.locator("#cancelled tbody")).not().containsText(older);

    cluster.run("retire " + ODD + " --keep-positions").succeeded();
    page.getByLabel("Show").selectOption("Emit from North");
    assertThat(row(ODD)).hasCount(0);
    page.getByLabel("Show").selectOption("All strategies");
    awaitText("#site-north", "emits 1/");
  }

  private void expire(String name, int least) {
    cluster.run("set " + name + " --max-age-ms 1 --param orders_per_second=0:200").succeeded();
    while (orders("cancelled " + name + " --unacknowledged").size() < least) {
      page.waitForTimeout(200);
    }
    cluster.run("set " + name + " --max-age-ms 60000").succeeded();
  }

  private List<String> orders(String command) {
    return cluster
        .run(command + " --limit 10000 --json")
        .out()
        .lines()
        .filter(line -> line.contains("\"orderId\""))
        .map(line -> line.split("\"", -1)[3])
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private void aFrozenDeskIsNotLiveAndPassesTheHaltOnWhole() {
    button("maker-2").click();
    awaitText("#state", "trading");
    page.route(url("south.desk") + "api/**", unanswered -> {});
    awaitText("#stale", "south.desk");
    assertThat(page.locator("#details").innerText()).contains("Not live", "was trading");
    page.locator("#details").getByLabel("Halt maker-2").click();
    page.getByLabel("Reason").fill("a & b #1");
    page.getByLabel("Also cancel resting orders").check();
    page.locator("#confirmation .detour a").click();
    page.waitForURL(url("north.desk"));
    assertThat(page.getByLabel("Reason")).hasValue("a & b #1");
    assertThat(page.getByLabel("Also cancel resting orders")).isChecked();
    button("Go back").click();
  }

  private void aDeskThatIsCutOffCallsNoSiteLost() throws IOException {
    for (String node : List.of("witness", "south.log", "south.worker1", "south.desk")) {
      cluster.stop(node);
    }
    awaitText("#trading", "The nodes out of reach may be trading");
    awaitText("#lose-south", "may be trading");
    awaitText("#site-south", "out of reach");
    assertThat(page.locator("main")).not().containsText("It is lost");
    assertThat(button("Declare south gone")).hasCount(0);
  }
}
