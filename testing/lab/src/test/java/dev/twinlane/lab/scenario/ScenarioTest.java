package dev.twinlane.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.evidence.Fault;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioTest {
  static final Path FILE = Path.of("s.toml");
  static final String GOOD =
      """
      duration = "10s"
      measure = { from = "1s", to = "9s" }
      [cluster]
      workers_per_site = 2
      [links]
      north_south = "0.5ms"
      [market]
      symbols = 20
      rates = [
        { from = "0s", ticks_per_second = 100, orders_per_second = 10 },
        { from = "5s", ticks_per_second = 200, orders_per_second = 30 },
      ]
      [exchange]
      reject_ratio = 0.5
      [[strategies]]
      kind = "twap"
      symbols = 3
      state = "2MB"
      [[faults]]
      at = "4s"
      do = "cut"
      target = "north"
      peer = "south.log"

      [[faults]]
      at = "3s"
      do = "clock-jump"
      target = "south.worker2"
      by = "-60s"
      for = "250us"
      """;

  @TempDir Path directory;

  @Test
  void readsUnitsAndSortsFaults() {
    Scenario scenario = Scenario.parse(GOOD, FILE);

    assertThat(scenario.links().northSouthNs()).isEqualTo(500_000);
    assertThat(scenario.strategies().get(0).stateBytes()).isEqualTo(2 << 20);
    assertThat(scenario.venue().ticks()).isEqualTo(1500);
    assertThat(scenario.faults())
        .containsExactly(
            new PlannedFault(
                3_000_000_000L,
                Action.CLOCK_JUMP,
                "south.worker2",
                250_000,
                "",
                List.of(),
                false,
                -60_000_000_000L,
                0,
                0,
                0),
            new PlannedFault(
                4_000_000_000L,
                Action.CUT,
                "north",
                Fault.NEVER,
                "south.log",
                List.of(),
                false,
                0,
                0,
                0,
                0));
  }

  @Test
  void readsAFileAsWindowsSavesIt() throws IOException {
    Path file = directory.resolve(FILE);
    Files.writeString(file, "\uFEFF" + GOOD.replace("\n", "\r\n") + "\r\n\r\n");

    assertThat(Scenario.load(file)).isEqualTo(Scenario.parse(GOOD, FILE));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          duration =           | durration =                   | 1: unknown key "durration"
          "10s"                | "10"                          | 1: duration must be a number with a unit
          "10s"                | 10                            | 1: duration must be a number with a unit
          "10s"                | "-10s"                        | 1: duration must be from 1ms
          "10s"                | "99999999999999999999s"       | 1: duration must be from 1ms
          "10s"                | "10s"\\ndays = 0              | 2: days must be from 1 to 32767
          "10s"                | "10s"\\nnight = "1s"          | 2: a night needs days = 2 or more
          "10s"                | "10s"\\ndays = 3\\nnight = "5s" | 3: the duration, less the nights, must leave
          "9s"                 | "11s"                         | 2: to must be from 0s to 10s, not 11s
          "9s"                 | "1s"                          | 2: measure must end after it starts
          "cut"                | "hiccup"\\nadd = "1s"          | 19: [[faults]] needs every
          "clock-jump"         | "slow-disk"                   | 29: slow-disk takes no by
          site = 2             | site = 0                      | 4: workers_per_site must be from 1 to 64
          site = 2             | site = 2.5                    | 4: workers_per_site must be a whole number
          workers_per_site = 2 | failure_timeout = "9s"        | 4: the failure timeout must be
          [links]              | [link]                        | 5: unknown key "link"
          "0.5ms"              | "0.5ms                        | 6: Unexpected
          symbols = 20         | file = "x"                    | 9: unknown key "rates"
          "5s"                 | "0s"                          | 11: each rate must start later
          ticks_per_second = 200, | ''                         | 11: [[rates]] needs ticks_per_second
          = 30                 | = nan                         | 11: orders_per_second must be from 0
          0.5\\n               | 1.5\\n                        | 14: reject_ratio must be from 0 to 1, not 1.5
          "twap"               | "vwap"                        | 16: kind cannot be "vwap"; choose from market-maker
          kind = "twap"        | class = "A"                   | 15: [[strategies]] needs jar
          symbols = 3          | symbols = 21                  | 17: a strategy cannot have 21 symbols
          "2MB"                | "2 furlongs"                  | 18: state must be a number with a unit
          symbols = 3          | parameters = { seed = "x" }   | 17: dev.twinlane.examples.Twap does not start
          "4s"                 | "11s"                         | 20: at must be from 0s to 10s
          "cut"                | "kill"                        | 23: kill takes no peer
          "south.log"          | "north"                       | 23: peer must differ from target
          by = "-60s"          | ''                            | 25: [[faults]] needs by
          worker2              | worker3                       | 28: target cannot be "south.worker3"
          """)
  void refusesWithTheLineAndTheCause(String good, String bad, String message) {
    String text = GOOD.replace(good.translateEscapes(), bad.translateEscapes());

    assertThatThrownBy(() -> Scenario.parse(text, FILE))
        .isInstanceOf(BadInputException.class)
        .hasMessageStartingWith("s.toml:" + message);
  }

  @Test
  void aProcessThatStuttersMustRunBetweenItsStops() {
    String text = GOOD + "[[faults]]\nat = '1s'\ndo = 'stutter'\ntarget = 'north'\nadd = '20ms'\n";

    assertThat(Scenario.parse(text + "every = '25ms'", FILE).faults().get(0).everyNs())
        .isEqualTo(25_000_000);
    assertThatThrownBy(() -> Scenario.parse(text + "every = '20ms'", FILE))
        .hasMessageContaining("every must be from 21ms");
  }

  @Test
  void refusesNestingThatWouldOverflowTheStack() {
    String text = "name = " + "[".repeat(50_000) + "]".repeat(50_000);

    assertThatThrownBy(() -> Scenario.parse(text, FILE)).isInstanceOf(BadInputException.class);
  }

  @Test
  void aMarketFileTakesTheOptionsThatItsMessagesAskFor() throws IOException {
    Path file = directory.resolve(FILE);
    Files.writeString(directory.resolve("t.csv"), "when;sym;price\n1;A;1.234\n2;B;5\n3;C;5\n");
    String plain = "duration = \"1s\"\n[market]\nfile = \"t.csv\"\n";
    String settled =
        plain
            + """
            columns = { time = "when", symbol = 2 }
            time_format = "ms"
            decimal_mark = ","
            only = ["A", "C"]
            [[strategies]]
            kind = "twap"
            count = 1
            symbols = 1
            """;

    assertThatThrownBy(() -> Scenario.parse(plain, file)).hasMessageContaining("hold the time");
    assertThat(Scenario.parse(settled, file).symbols()).containsExactly("A", "C");
  }

  @Test
  void checksTheFilesThatItNames() throws IOException {
    Path file = directory.resolve(FILE);
    Files.writeString(directory.resolve("junk"), "neither a jar nor market data\n");
    String badJar = GOOD.replace("kind = \"twap\"", "jar = \"junk\"\nclass = \"A\"");
    String badMarket = "duration = \"1s\"\n[market]\nfile = \"junk\"\n";

    assertThatThrownBy(() -> Scenario.parse(badJar, file))
        .hasMessageStartingWith(file + ":16: ")
        .hasMessageContaining("jar");
    assertThatThrownBy(() -> Scenario.parse(badMarket, file))
        .hasMessageStartingWith(file + ":3: " + directory.resolve("junk"));
    assertThatThrownBy(() -> Scenario.load(file)).hasMessageContaining("no such scenario file");
  }

  @Test
  void everyScenarioOfTheProjectLoads() throws IOException {
    try (Stream<Path> files =
        Files.walk(Path.of(System.getProperty("twinlane.root"), "scenarios"))) {
      assertThat(files.filter(file -> file.toString().endsWith(".toml")))
          .isNotEmpty()
          .allSatisfy(
              file -> assertThat(Workload.of(Scenario.load(file)).deployments()).isNotEmpty());
    }
  }
}
