package dev.twinlane.admin.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FleetFileTest {
  private static final String HASH = "ab".repeat(32);
  private static final String TOML =
      """
      [[strategies]]
      name = "maker"
      jar = "fleet.toml"
      class = "a.Maker"
      symbols = ["B,A", "7"]
      max_notional = 5000
      parameters = { lot = 5, fast = true }
      """;

  @TempDir Path directory;

  @Test
  void fileAsWindowsSavesItGivesSymbolsInTheirOrderAndParametersAsText() throws IOException {
    Spec spec = read("\uFEFF" + TOML.replace("\n", "\r\n")).get(0);
    assertThat(spec.symbols()).containsExactly("B,A", "7");
    assertThat(spec.parameters()).isEqualTo(Map.of("lot", "5", "fast", "true"));
    assertThat(spec.limits()).isEqualTo(Map.of("max_notional", 5000L));
    assertThat(spec.data()).isNull();
    assertThat(spec.where()).endsWith("fleet.toml:2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "maker"      | "a b"        | 2: a strategy's name has
      "fleet.toml" | "none.jar"   | 3: there is no file
      "fleet.toml" | "sha256:12"  | 3: a hash has 64
      5000         | 0            | 6: max_notional must be from 1
      max_notional | max_national | 6: unknown key
      true         | [1]          | 7: fast must be text
      """)
  void mistakeIsRefusedWithItsLineAndCause(String was, String is, String message) {
    assertThatThrownBy(() -> read(TOML.replace(was, is)))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("fleet.toml:" + message);
  }

  @Test
  void anyParametersAreReadBackAsTheyWereWritten() throws IOException {
    Random random = new Random(1);
    int[] characters = "a.=\"'\\\n\t\0 #{}[]é漢😀".codePoints().toArray();
    Supplier<String> text =
        () ->
            random
                .ints(random.nextInt(8), 0, characters.length)
                .mapToObj(i -> Character.toString(characters[i]))
                .collect(Collectors.joining());
    for (int i = 0; i < 300; i++) {
      Spec spec =
          new Spec(
              directory.resolve("fleet.toml") + ":2",
              "s" + i,
              HASH,
              text.get(),
              List.of("S1", "S2"),
              List.of("S1", "S2").subList(0, i % 3),
              "south",
              0,
              Map.of(text.get(), text.get()),
              Map.of("state_mb", 3L),
              Map.of(text.get(), HASH),
              null);
      assertThat(read(String.join("\n", FleetFile.write(List.of(spec), List.of()))))
          .containsExactly(spec);
    }
  }

  @Test
  void spoiledFileIsReadOrRefusedWithALine() throws IOException {
    Random random = new Random(2);
    int refused = 0;
    for (int i = 0; i < 500; i++) {
      int at = random.nextInt(TOML.length());
      String spoiled =
          new StringBuilder(TOML)
              .replace(at, at + random.nextInt(3), "" + "\"[]{}=,\n0a-".charAt(random.nextInt(11)))
              .toString();
      try {
        assertThat(read(spoiled)).hasSize(1);
      } catch (BadInputException e) {
        assertThat(e.getMessage()).matches(".*fleet\\.toml:\\d+: .+");
        refused++;
      }
    }
    assertThat(refused).isBetween(250, 499);
  }

  private List<Spec> read(String text) throws IOException {
    return FleetFile.read(
            Files.writeString(directory.resolve("fleet.toml"), text), file -> HASH, file -> HASH)
        .strategies();
  }
}
