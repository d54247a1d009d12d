package dev.twinlane.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A risk officer limits strategies in two lanes, by file, command and page. */
@Timeout(300)
class GroupsTest extends DashboardRig {
  private static final String GROUPS =
      """
      [[groups]]
      name = "firm"
      strategies = ["*"]
      max_gross = 900_000_000
      max_position = { S0 = 700_000 }

      [[groups]]
      name = "makers"
      strategies = ["maker-*", "taker"]
      max_day_loss = 900_000_000
      self_trade = "deny"
      """;

  /** It pays the spread again and again. */
  private static final String LOSER =
      """
      import dev.twinlane.api.*;
      public class Loser implements Strategy {
        public void onQuote(Context context, Tick quote) {
          if (context.openOrderCount() == 0) {
            context.marketOrder(context.position(0) > 0 ? Side.SELL : Side.BUY, 0, 100).send();
          }
        }
      }
      """;

  @Test
  void limitsAreSetShownReachedAndKept() throws Exception {
    Files.writeString(
        directory.resolve("rita"), cluster.run("user add rita --role risk").succeeded());
    Files.writeString(directory.resolve("groups.toml"), GROUPS);
    cluster.await("groups --credentials DIR/rita", "Self-trades are prevented unless");

    refusesMistakes();
    assertThat(asRita("apply DIR/groups.toml").out())
        .contains("+ group firm", "no strategy matches taker yet");
    assertThat(asRita("apply DIR/groups.toml --yes --prune").succeeded())
        .contains("limits are in force")
        .containsOnlyOnce("+ group firm");
    assertThat(cluster.run("groups firm").succeeded()).containsPattern("maker-10 +S0 short");
    Files.writeString(directory.resolve("all.toml"), cluster.run("fleet").succeeded());
    assertThat(cluster.run("apply DIR/all.toml --prune").succeeded())
        .contains("strategy and group is as the file says");

    asRita("restrict firm S0 S1 S2").succeeded();
    cluster.await("show maker-10", "RESTRICTED");
    asRita("restrict firm S0,S1 --undo").succeeded();
    cluster.run("rollback maker-2").succeeded();
    showsAStopAndEndsIt();
    cluster.await("export denials --strategy maker-10", ",RESTRICTED,");

    cluster.powerOff("south.log");
    assertThat(asRita("set-group firm --max-gross 1").succeeded())
        .contains("900000000 -> 1", "in force");
    cluster.await("show maker-2", "GROUP_GROSS");
    assertThat(chromium.mishaps).isEmpty();
  }

  private void refusesMistakes() throws IOException {
    Files.writeString(directory.resolve("bad.toml"), GROUPS.replace("S0", "NOPE"));
    asRita("apply DIR/bad.toml --yes").refused("bad.toml:2: max_position: 'NOPE' is neither");
    Files.writeString(directory.resolve("bad.toml"), GROUPS.replace("makers", "firm"));
    asRita("apply DIR/bad.toml --yes").refused("bad.toml:8: two groups are named firm");
    asRita("set-group firm --max-gross 5").refused("no group is named firm");
    asRita("set-group firm --strategies * --max-gross 0").refused("needs limits from 1");
    assertThat(asRita("lift --all").err()).contains("rita has the risk role");
    assertThat(cluster.run("fleet").succeeded()).doesNotContain("[[groups]]");
  }

  private void showsAStopAndEndsIt() throws IOException, InterruptedException {
    page = chromium.window();
    signIn(page, "north.desk", Credentials.read(directory.resolve("rita")));
    awaitText("#groups", "900,000,000");
    awaitText("#groups", "Group firm restricts S2.");
    assertThat(button("Halt all strategies")).isVisible();
    assertThat(button("Hand over north")).hasCount(0);

    cluster
        .run(
            "deploy --class Loser --home north --name loser --symbols 0"
                + cluster.jar("loser", "Loser", LOSER))
        .succeeded();
    asRita("set-group losers --strategies loser --max-day-loss 20").succeeded();
    awaitText("#groups", "losers has reached its limit on the day's loss");
    cluster.await("show loser", "GROUP_LOSS");
    awaitText("#alerts", "losers");
    awaitText("#trading", "1 reduce-only");
    asRita("set-group losers --max-day-loss 900000000").succeeded();
    awaitText("#groups tr:has-text('losers')", "900,000,000");
    button("Change group losers").click();
    fill("maxGross", "7,000,000", "maxNet", "6000000", "restricted", "S3, S4");
    confirm("Change", "their limits are in force");
    awaitText("#groups", "Group losers restricts S3, S4.");
    awaitText("#groups", "7,000,000");
    awaitText("#groups", "6,000,000");
    button("Resume group losers").click();
    confirm("Resume", "Group losers trades again");
    assertThat(page.locator("#groups")).not().containsText("has reached");
    assertThat(asRita("resume-group losers").succeeded()).contains("is not stopped");
  }

  private Outcome asRita(String line) {
    return cluster.run(line + " --credentials DIR/rita");
  }
}
