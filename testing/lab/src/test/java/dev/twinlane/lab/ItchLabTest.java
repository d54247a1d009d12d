package dev.twinlane.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ItchLabTest extends LabFixture {
  @Test
  void everyPromiseHoldsOnAnItchFeedThroughTheLossOfNorth() throws IOException {
    Path out = directory.resolve("out");
    Path file =
        scenario(
            "[exchange]\nfeed = 'moldudp64'\n[[faults]]\nat = '1s'\ndo = 'kill'\ntarget = 'north'\nfor = '2s'\n");
    Files.writeString(
        file,
        Files.readString(file)
            .replace("[market]", "[market]\nbook_orders = 20000\ndeep_ratio = 0.5"));

    int exitCode = Lab.run(file, out, false, console);

    assertThat(exitCode).as(output.toString(StandardCharsets.UTF_8)).isZero();
    assertThat(output.toString(StandardCharsets.UTF_8)).contains("The feed handler south.log");
    assertThat(Files.readAllLines(out.resolve("exchange.csv")))
        .anyMatch(
            row -> row.matches("\\d+,order,market-maker-\\d,\\d+,south,.*,tick,\\d+,accepted"));
  }
}
