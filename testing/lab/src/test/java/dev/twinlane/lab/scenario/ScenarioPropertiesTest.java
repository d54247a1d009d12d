package dev.twinlane.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.BadInputException;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

class ScenarioPropertiesTest {
  @Property(seed = "7", tries = 1500)
  void anyEditIsUsableOrRefusedInOneLine(
      @ForAll @IntRange(max = 10_000) int place,
      @ForAll @IntRange(max = 12) int removed,
      @ForAll("insertions") String inserted) {
    String good = ScenarioTest.GOOD;
    int from = place % good.length();
    int to = Math.min(good.length(), from + removed);

    checkUsableOrRefused(good.substring(0, from) + inserted + good.substring(to));
  }

  @Property(seed = "8", tries = 1000)
  void anyValueIsUsableOrRefusedInOneLine(
      @ForAll @IntRange(max = 30) int line, @ForAll("values") String value) {
    String[] lines = ScenarioTest.GOOD.split("\n");
    lines[line % lines.length] = lines[line % lines.length].replaceFirst("= [^,}]*", "= " + value);

    checkUsableOrRefused(String.join("\n", lines));
  }

  @Provide
  Arbitrary<String> insertions() {
    return Arbitraries.oneOf(
        Arbitraries.strings().ofMaxLength(3),
        Arbitraries.strings().withChars("[]{}=,.\"'#\\\n -019sm").ofMaxLength(4));
  }

  @Provide
  Arbitrary<String> values() {
    return Arbitraries.of(
        "0",
        "1",
        "-1",
        "1e308",
        "inf",
        "nan",
        "9223372036854775807",
        "true",
        "[]",
        "[1]",
        "[{}]",
        "{}",
        "1979-05-27",
        "\"\"",
        "\"0s\"",
        "\"1us\"",
        "\"100000000s\"",
        "\"16GB\"",
        "\"north\"");
  }

  private static void checkUsableOrRefused(String text) {
    try {
      Workload workload = Workload.of(Scenario.parse(text, ScenarioTest.FILE));
      assertThat(workload.exchange(true).strategyNames()).isNotEmpty();
    } catch (BadInputException refusal) {
      assertThat(refusal.getMessage()).matches("s\\.toml:\\d+: .+");
    }
  }
}
