package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.server.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;

/** Reads a cluster's fills with {@code export --follow}, and with the example in Python. */
final class StreamReaders implements AutoCloseable {
  private final ByteArrayOutputStream followed = new ByteArrayOutputStream();
  private final Path saved;
  private final Thread command;
  private final Process example;

  /** Takes a user's directory. */
  StreamReaders(Path user) throws IOException {
    PrintStream out = new PrintStream(followed, true, StandardCharsets.UTF_8);
    PrintStream notes =
        new PrintStream(OutputStream.nullOutputStream(), true, StandardCharsets.UTF_8);
    command =
        new Thread(
            () ->
                Main.run(out, notes, "export", "fills", "--follow", "--cluster", user.toString()));
    saved = user.resolve("positions.json");
    ProcessBuilder python =
        new ProcessBuilder(
            "python3",
            Outcome.ROOT + "/release/readers/positions.py",
            user + "/credentials",
            saved.toString());
    ClusterFiles.read(user).desks().values().forEach(desk -> python.command().add(desk.url()));
    example = python.redirectError(ProcessBuilder.Redirect.DISCARD).start();
    command.start();
  }

  /** Waits until both have as much as an export, and requires that they have just that. */
  void assertMatch(String export) throws IOException, InterruptedException {
    Map<String, Map<String, Integer>> held = new HashMap<>();
    for (CSVRecord fill :
        CSVFormat.DEFAULT.builder().setHeader().get().parse(new StringReader(export))) {
      int bought =
          Integer.parseInt(fill.get("quantity")) * (fill.get("side").equals("buy") ? 1 : -1);
      held.computeIfAbsent(fill.get("strategy"), any -> new HashMap<>())
          .merge(fill.get("symbol"), bought, Integer::sum);
    }
    assertThat(held).isNotEmpty();
    List<String> expected = export.lines().sorted().toList();
    for (int i = 0; i < 600 && !rows().equals(expected); i++) {
      Thread.sleep(100);
    }
    assertThat(rows()).isEqualTo(expected);
    assertPositions(held);
  }

  /** Waits until the example in Python has these positions, by strategy and symbol. */
  void assertPositions(Map<String, Map<String, Integer>> held)
      throws IOException, InterruptedException {
    for (int i = 0; i < 600 && !positions().equals(Json.tree(held)); i++) {
      Thread.sleep(100);
    }
    assertThat(positions()).isEqualTo(Json.tree(held));
  }

  private List<String> rows() {
    return followed
        .toString(StandardCharsets.UTF_8)
        .lines()
        .map(row -> row.replaceFirst(",[^,]*$", ""))
        .sorted()
        .toList();
  }

  private JsonNode positions() {
    return Files.exists(saved)
        ? Json.read(saved, JsonNode.class).path("positions")
        : Json.tree(Map.of());
  }

  @Override
  public void close() {
    command.interrupt();
    example.destroy();
  }
}
