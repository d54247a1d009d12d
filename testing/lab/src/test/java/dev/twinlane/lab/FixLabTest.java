package dev.twinlane.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FixLabTest extends LabFixture {
  @Test
  void everyPromiseHoldsAtAFixVenueThroughTheLossOfNorth() throws IOException {
    Path out = directory.resolve("out");
    String text =
        SMALL.replace("\"4s\"", "\"8s\"")
            + """
            [exchange]
            protocol = "fix"
            surprise_ratio = 0.2
            [[faults]]
            at = "1s"
            do = "kill"
            target = "north"
            for = "5s"
            """;

    int exitCode =
        Lab.run(Files.writeString(directory.resolve("fix.toml"), text), out, false, console);

    assertThat(exitCode).as(output.toString(StandardCharsets.UTF_8)).isZero();
    assertThat(Files.readAllLines(out.resolve("exchange.csv")))
        .anyMatch(row -> row.matches("\\d+,order,market-maker-\\d,0,south,.*,tick,\\d+,accepted"));
    assertThat(out.resolve("logins.csv"))
        .content()
        .contains("logon,ORDERS1,south", "logon,ORDERS2,south")
        .as("the logins beside an ITCH feed")
        .doesNotContain("DATA");
    assertThat(Files.readAllLines(out.resolve("stages.csv")))
        .hasSizeGreaterThan(1)
        .anyMatch(header -> header.contains("replay_ns,to_gateway_ns"));
    assertThat(out.resolve("report.json")).content().contains("fix_floor_us", "north_gateway");
  }

  @Test
  void runThatEndsWhileOrdersFlowHasEachAcceptedIntentInTheVenuesRecord() throws Exception {
    Path out = directory.resolve("out");
    String text =
        SMALL.replace("\"4s\"", "\"200s\"").replace("= 40 ", "= 400 ")
            + "[exchange]\nprotocol = 'fix'\nfeed = 'venue'";
    Path file = Files.writeString(directory.resolve("fix.toml"), text);
    CompletableFuture<Integer> run =
        CompletableFuture.supplyAsync(() -> Lab.run(file, out, false, console));
    Path samples = out.resolve("resources.csv");
    List<String> ofWitness = List.of();
    while (!run.isDone() && ofWitness.size() < 2) {
      Thread.sleep(50);
      if (Files.exists(samples)) {
        ofWitness =
            Files.readAllLines(samples).stream()
                .filter(row -> row.matches("\\d+,witness,\\d+,.*"))
                .toList();
      }
    }

    ProcessHandle.of(Long.parseLong(ofWitness.get(0).split(",", -1)[2]))
        .orElseThrow()
        .destroyForcibly();

    assertThat(run.get()).isOne();
    assertThat(accepted(out.resolve("intents.csv"), 1))
        .isNotEmpty()
        .isSubsetOf(accepted(out.resolve("exchange.csv"), 5));
  }

  private static List<String> accepted(Path table, int idColumn) throws IOException {
    return Files.readAllLines(table).stream()
        .filter(row -> row.endsWith(",accepted"))
        .map(row -> row.split(",", -1)[idColumn])
        .toList();
  }

  @Test
  void everyPromiseHoldsAtSeveralVenuesThatRunQuickFix() throws IOException {
    Path out = directory.resolve("out");
    String text =
        SMALL
            + """
            [exchange]
            protocol = "fix"
            engine = "quickfix"
            venues = 3
            logins = 1
            heartbeat = "2s"
            """;

    int exitCode =
        Lab.run(Files.writeString(directory.resolve("fix.toml"), text), out, false, console);

    assertThat(exitCode).as(output.toString(StandardCharsets.UTF_8)).isZero();
    assertThat(out.resolve("logins.csv"))
        .content()
        .contains("logon,ORDERS3")
        .doesNotContain("ORDERS4");
    assertThat(Files.readAllLines(out.resolve("exchange.csv")))
        .anyMatch(row -> row.matches(".*,S[147],.*,accepted"))
        .anyMatch(row -> row.matches(".*,S[258],.*,accepted"));
  }
}
