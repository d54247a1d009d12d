package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.options.BoundingBox;
import dev.twinlane.admin.client.Credentials;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The page hides nothing that it knows, and calls things what they are. */
@Timeout(600)
class DashboardFiguresTest extends DashboardRig {
  private final ObjectMapper json = new ObjectMapper();

  @Override
  void deploy() throws IOException {
    String jar =
        cluster.jar("idle", "Idle", "public class Idle implements dev.twinlane.api.Strategy {}");
    for (String name : List.of("book", "other")) {
      cluster.run("deploy --class Idle --home north --symbols S3 --name " + name + jar).succeeded();
    }
  }

  @Test
  void termsRowsAndLoginsCanBeSeen() throws Exception {
    cluster.await("order book short 7 S3 --market", "is filled");
    cluster.run("order book buy 7 S3 --limit 0.25").succeeded();
    page = chromium.window();
    signIn(page, "north.desk", Credentials.read(directory.resolve(Credentials.FILE)));

    row("book").getByText("book").first().click();
    awaitText("#open-orders", "resting");
    assertThat(
            page.locator("#open-orders .rows")
                .evaluate("box => box.scrollWidth <= box.clientWidth"))
        .isEqualTo(true);
    cluster.await("order book short 7 S3 --market", "is filled");
    awaitText("#requests", "short7market");
    button("Close view").click();

    BoundingBox haltButton = button("Halt all strategies").boundingBox();
    cluster.run("reduce-only other").succeeded();
    cluster.run("halt other").succeeded();
    button("Lift the halt of all strategies").waitFor();
    assertThat(button("Halt all strategies").boundingBox())
        .usingRecursiveComparison()
        .isEqualTo(haltButton);
    cluster.run("close-market").succeeded();
    awaitText("#trading", "1 closed");
    assertThat(page.locator("#trading").getAttribute("class")).isEqualTo("tile warning");

    ObjectNode board =
        (ObjectNode) json.readTree(page.request().get(url("north.desk") + "api/board").text());
    page.route(
        "**/api/board",
        route -> route.fulfill(new Route.FulfillOptions().setBody(board.toString())));
    showUnacknowledged(board, 4, 68);
    page.getByLabel("Cancelled intents of").selectOption("book");
    showUnacknowledged(board, 0, 68);
    showUnacknowledged(board, 4, 68);
    assertThat(page.getByLabel("Cancelled intents of").inputValue()).isEmpty();

    board.put("hasGateway", true);
    awaitText("#logins", "no leader in reach");
    assertThat(chromium.mishaps).isEmpty();
  }

  private void showUnacknowledged(ObjectNode board, int ofBook, int ofOther) {
    int column =
        List.of(json.convertValue(board.get("columns"), String[].class)).indexOf("unacknowledged");
    board
        .get("rows")
        .forEach(
            row ->
                ((ArrayNode) row)
                    .set(column, row.get(1).asText().equals("book") ? ofBook : ofOther));
    awaitText("#cancelled", (ofBook + ofOther) + " intents cancelled");
  }
}
