package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Route;
import dev.twinlane.admin.client.Credentials;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Answers are lost or late, and others act while a dialog is open. */
@Timeout(600)
class DashboardRetriesTest extends DashboardRig {
  @Override
  void deploy() throws IOException {
    String jar =
        cluster.jar("idle", "Idle", "public class Idle implements dev.twinlane.api.Strategy {}");
    cluster.run("deploy --class Idle --home north --name book --symbols S3" + jar).succeeded();
  }

  @Test
  void eachWishCountsOnceAndReplacesNothingUnseen() throws Exception {
    cluster.await("order book buy 1 S3 --market", "is filled");
    page = chromium.window();
    signIn(page, "north.desk", Credentials.read(directory.resolve(Credentials.FILE)));
    openBook();

    aFlattenIsPressedAgain();
    anAdjustmentIsEditedAndPutBack();
    anOrderGoesOnAtTheOtherDeskUnderAnotherUser();
    aLateAnswerIsShownAndACancelNamesItsTerms();
    aClosedDialogKeepsItsKey();
    anOrderIsCorrectedAfterALateRefusal();
    theLostAnswerWasADenial("900,000,000", "Refused: nothing was done");
    theLostAnswerWasADenial("75", "was used for another request, which did nothing");
    everyLinkToTheOtherDeskTakesUnsettledTriesAlong();
    aSymbolIsChangedMeanwhile();
    aRenameIsPressedAgain();
    anotherGroupIsChangedMeanwhile();

    assertThat(chromium.mishaps).isEmpty();
  }

  private void aFlattenIsPressedAgain() {
    button("Flatten book").click();
    loseTheAnswer("Flatten", "flatten");
    cluster.run("resume book").succeeded();
    cluster.run("adjust book S3=+300 --reason bought").succeeded();

    confirm("Flatten", "It holds 300 S3");
  }

  private void anAdjustmentIsEditedAndPutBack() {
    button("Adjust a position of book").click();
    fill("symbol", "S3", "shares", "1000", "reason", "phone");
    assertThat(page.locator("[name=shares]").evaluate("input => input.validationMessage"))
        .asString()
        .contains("with its sign");
    fill("shares", "+1,000");
    loseTheAnswer("Adjust", "adjust");
    fill("shares", "+2000");
    button("Adjust").click();
    awaitText("dialog [role=status]", "another request");
    fill("shares", "+1000");

    confirm("Adjust", "from 300 to 1300. The key was known");
  }

  private void anOrderGoesOnAtTheOtherDeskUnderAnotherUser() {
    Credentials colleague =
        Credentials.parse(cluster.run("user add colleague --role operator").succeeded())
            .orElseThrow();
    enterPurchase("70", ".25");
    loseTheAnswer("Send", "order");

    page.locator("#confirmation .detour a").click();
    page.getByLabel("Name").fill(colleague.name());
    page.getByLabel("Secret").fill(colleague.secret());
    press("Enter");
    awaitText("dialog [role=status]", "An earlier try");
    page.reload();

    confirm("Send", "buy 70 S3 at 0.25. The key was known");
    assertThat(cluster.run("orders book").succeeded()).containsOnlyOnce("resting");
  }

  private void aLateAnswerIsShownAndACancelNamesItsTerms() {
    List<Route> held = new ArrayList<>();
    page.route("**/api/cancel*", held::add);
    openBook();
    button(Pattern.compile("^Cancel order")).click();
    awaitText("#confirmation", "Buy 70 S3 at 0.25");
    button("Cancel it").click();
    page.waitForCondition(() -> !held.isEmpty());
    press("Escape");
    page.waitForCondition(() -> page.locator("#confirmation").count() == 0);
    held.get(0).resume();

    awaitText("dialog [role=status]", "is cancelled");
    button("Close").click();
    button("Close view").click();
  }

  private void aClosedDialogKeepsItsKey() {
    openBook();
    enterPurchase("71", ".25");
    loseTheAnswer("Send", "order");
    press("Enter");
    awaitText(".unsettled", "Send an order for book");
    page.reload();
    awaitText(".unsettled", "may have been done");

    openBook();
    enterPurchase("71", ".25");
    confirm("Send", "buy 71 S3 at 0.25. The key was known");
    assertThat(cluster.run("orders book").succeeded()).containsOnlyOnce("resting");
    assertThat(page.locator(".unsettled").count()).isZero();

    enterPurchase("72", ".25");
    loseTheAnswer("Send", "order");
    button("Start a new one instead").click();
    fill("quantity", "73");
    confirm("Send", "buy 73 S3 at 0.25.");
    assertThat(page.locator(".unsettled").count()).isZero();
  }

  private void anOrderIsCorrectedAfterALateRefusal() {
    List<Route> held = new ArrayList<>();
    page.route("**/api/order?*", held::add);
    enterPurchase("900,000,000", "100");
    button("Send").click();
    page.waitForCondition(() -> !held.isEmpty());
    press("Escape");
    page.waitForCondition(() -> page.locator("#confirmation").count() == 0);
    held.get(0).resume();

    awaitText("dialog [role=status]", "Refused: nothing was done");
    page.unroute("**/api/order?*");
    assertThat(page.locator("#confirmation").textContent()).doesNotContain("An earlier try");
    fill("quantity", "74", "limit", ".25");
    confirm("Send", "buy 74 S3 at 0.25.");
    button("Close view").click();
  }

  private void theLostAnswerWasADenial(String sharesOfRetry, String refusal) {
    openBook();
    enterPurchase("900,000,000", "100");
    loseTheAnswer("Send", "order", 400);
    fill("quantity", sharesOfRetry);
    button("Send").click();

    awaitText("dialog [role=status]", refusal);
    assertThat(page.locator("#confirmation").textContent()).doesNotContain("An earlier try");
    fill("quantity", "75", "limit", ".25");
    confirm("Send", "buy 75 S3 at 0.25.");
    assertThat(page.locator(".unsettled").count()).isZero();
    button("Close view").click();
  }

  private void everyLinkToTheOtherDeskTakesUnsettledTriesAlong() {
    openBook();
    enterPurchase("76", ".25");
    loseTheAnswer("Send", "order");
    button("Go back").click();
    button("Adjust a position of book").click();
    fill("symbol", "S3", "shares", "+7", "reason", "phone");
    loseTheAnswer("Adjust", "adjust");
    button("Go back").click();
    button("Close view").click();

    goToTheOtherDesk("north.desk");
    assertThat(page.locator(".unsettled").allTextContents())
        .anyMatch(text -> text.contains("Adjust a position of book"));
    openBook();
    enterPurchase("76", ".25");
    confirm("Send", "buy 76 S3 at 0.25. The key was known");
    button("Adjust a position of book").click();
    confirm("Adjust", "The key was known");
    button("Close view").click();

    goToTheOtherDesk("south.desk");
    assertThat(page.locator(".unsettled").count()).isZero();
  }

  private void goToTheOtherDesk(String desk) {
    page.locator("#other-desk a").click();
    page.waitForCondition(() -> page.title().endsWith(desk));
  }

  private void enterPurchase(String shares, String limit) {
    button("Send an order for book").click();
    page.locator("select[name=side]").selectOption("buy");
    fill("quantity", shares, "symbol", "S3", "limit", limit);
  }

  private void aSymbolIsChangedMeanwhile() {
    button("Symbols").click();
    awaitText("#symbols", "S5");
    button("Change a symbol").click();
    fill("symbol", "S5", "multiplier", "100");
    cluster.run("symbol set S5 --multiplier 1000").succeeded();
    awaitText("#symbols", "1,000");
    confirm("Change", "changed meanwhile", "Go back");

    page.getByLabel("Find tickers").fill("nothing");
    awaitText("#symbols", "No ticker");
    for (String multiplier : List.of("50", "60")) {
      button("Change a symbol").click();
      fill("symbol", "S5", "multiplier", multiplier);
      confirm("Change", "the multiplier " + multiplier);
    }
  }

  private void aRenameIsPressedAgain() {
    button("Rename a symbol").click();
    fill("symbol", "S5", "to", "META");
    loseTheAnswer("Rename", "symbol/rename");
    confirm("Rename", "S5 is named META");

    page.getByLabel("Find tickers").fill("met");
    awaitText("#symbols", "formerly S5");
    assertThat(page.locator("#symbols tbody tr").count()).isOne();
    button("Close view").click();
  }

  private void anotherGroupIsChangedMeanwhile() {
    cluster.run("set-group firm --strategies * --max-gross 900000000").succeeded();
    button("Change group firm").click();
    fill("maxGross", "3_000_000");
    cluster.run("set-group other --strategies * --max-net 900000000").succeeded();
    confirm("Change", "in force");

    button("Change group firm").click();
    fill("maxGross", "4,000,000");
    confirm("Change", "in force");

    button("Change group firm").click();
    fill("maxGross", "5,000,000");
    cluster.run("set-group firm --max-gross 2000000").succeeded();
    confirm("Change", "Refused", "Go back");

    page.reload();
    awaitText("#groups", "2,000,000");
    button("Change group firm").click();
    fill("maxGross", "6,000,000");
    cluster.run("set-group firm --max-gross 7000000").succeeded();
    cluster.run("set-group firm --max-gross 2000000").succeeded();
    confirm("Change", "changed meanwhile", "Go back");
  }

  private void openBook() {
    row("book").getByText("book").first().click();
  }
}
