package dev.twinlane.evidence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Evidence that is missing, empty or malformed proves nothing. */
class BadEvidenceTest {
  @TempDir Path directory;

  @BeforeEach
  void writeSoundEvidence() throws IOException {
    new Sample().fault("kill", "witness", 9000, 9500).write(directory);
  }

  @ParameterizedTest
  @EnumSource(
      value = Table.class,
      mode = EnumSource.Mode.EXCLUDE,
      names = {"RATIONS", "GRANT_REASONS", "ROOTS"})
  void aMissingOrEmptyFileFails(Table table) throws IOException {
    Sample halted = new Sample().fault("kill", "witness", 9000, 9500);
    halted.failureTimeoutMs = 40;
    if (table == Table.LOGINS || table == Table.BOOK) {
      halted.atAFixVenue();
    }
    halted.save("maker", "report", 1000, Sample.NEVER, "cancelled-unsent");
    halted.loggedHalt("*", 1001).write(directory);
    assertThat(Evidence.judge(directory).passed()).isTrue();
    Path file = directory.resolve(table.file);
    Files.writeString(file, table.header + "\n");
    assertThat(Evidence.judge(directory).verdicts())
        .anyMatch(v -> !v.held() && v.reason().contains(table.file));
    Files.writeString(file, "");
    assertAllBroken(table.file + " is empty");
    Files.delete(file);
    assertAllBroken(table.file + " is missing");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          exchange.csv | 102000000 | 1.02e8 | exchange.csv line 4: time_ns must be a whole number
          exchange.csv | 00,accepted | 00,fine | exchange.csv line 4: result must be one of
          exchange.csv | ,twap, | ,ghost, | line 3: the log deploys no strategy "ghost"
          exchange.csv | ,result | ,verdict | exchange.csv needs one column named result
          intents.csv | ,accepted | '' | intents.csv line 2: it has 12 cells, not 13
          intents.csv | ID102 | ID101 | intents.csv line 3: it repeats an intent
          intents.csv | ,101,0, | ,101,4096, | intents.csv line 2: its position or ordinal
          hashes.csv | twap | "twap | hashes.csv is not CSV
          positions.csv | south | north | positions.csv line 4: it repeats
          lanes.csv | 19000, | 19000,at all | the log could not be replayed at all
          faults.csv | 9500000000 | 9900000000 | list different faults
          run.json | "version" : 2 | "version" : 3 | run.json is not of version 1 or 2
          run.json | "seed" : 1, | '' | run.json: Missing creator property
          run.json | "witness", | null, | run.json: Invalid `null`
          """)
  void aMalformedFileFailsWithItsPlaceAndCause(String file, String from, String to, String reason)
      throws IOException {
    Path path = directory.resolve(file);
    Files.writeString(path, Files.readString(path).replace(from, to));
    assertAllBroken(reason);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "null", "{", "[]"})
  void aRunFileThatSaysNothingFails(String content) throws IOException {
    Files.writeString(directory.resolve("run.json"), content);
    assertAllBroken("run.json");
  }

  @Test
  void filesSavedByASpreadsheetReadLikeCleanOnes() throws IOException {
    Judgement clean = Evidence.judge(directory);
    for (Table table : Table.values()) {
      Path file = directory.resolve(table.file);
      Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n\r\n"));
    }
    assertThat(clean.passed()).isTrue();
    assertThat(Evidence.judge(directory)).isEqualTo(clean);
  }

  @Test
  void aMissingDirectoryIsBadInput() {
    assertThatThrownBy(() -> Evidence.judge(directory.resolve("nowhere")))
        .isInstanceOf(BadInputException.class)
        .hasMessageEndingWith("nowhere: no such directory");
  }

  private void assertAllBroken(String reason) throws IOException {
    assertThat(Evidence.judge(directory).verdicts())
        .hasSize(9)
        .allMatch(v -> !v.held() && v.reason().contains(reason));
    assertThat(directory.resolve("report.json"))
        .content()
        .contains("\"P1\" : false")
        .doesNotContain("\"passed\" : true");
  }
}
