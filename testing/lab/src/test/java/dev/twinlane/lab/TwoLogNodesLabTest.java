package dev.twinlane.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class TwoLogNodesLabTest extends LabFixture {
  @Test
  void withTwoLogNodesASiteOneChoiceSettlesASplit() throws IOException {
    Path out = directory.resolve("out");
    String text =
        SMALL
                .replace("[cluster]", "[cluster]\nlanes = 4\nlog_nodes_per_site = 2")
                .replace("count = 2", "count = 4")
                .replace("\"4s\"", "\"12s\"")
            + """
            [[faults]]
            at = "0s"
            do = "cut"
            target = "north"
            peer = "south"
            for = "6s"
            [[faults]]
            at = "10s"
            do = "kill"
            target = "north.log2"
            """;

    int exitCode =
        Lab.run(Files.writeString(directory.resolve("t.toml"), text), out, false, console);

    assertThat(exitCode).as(output.toString(StandardCharsets.UTF_8)).isZero();
    assertThat(out.resolve("logs/witness.log")).content().contains("is chosen to lead all lanes");
    assertThat(out.resolve("status.csv"))
        .content()
        .contains("north.log/1", "north.log2/2", "south.log2/3")
        .doesNotContain("north.log/2");
    assertThat(Files.readAllLines(out.resolve("stages.csv")).stream().skip(1))
        .map(row -> row.substring(0, row.indexOf(',')))
        .as("the strategies with traced orders")
        .contains("market-maker-0", "market-maker-1", "market-maker-2", "market-maker-3");
  }
}
