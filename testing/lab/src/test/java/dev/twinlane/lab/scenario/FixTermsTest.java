package dev.twinlane.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.fixvenue.VenueRules;
import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.VenueSymbols;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FixTermsTest {
  @Test
  void protocolAloneGivesOneBuiltInVenueWithTheAdvisedLogins() {
    assertThat(parse("protocol = 'fix'").venue().fix())
        .isEqualTo(
            new FixTerms(1, 2, false, new VenueRules(VenueRules.Engine.BUILT_IN, 1, false, false)));
  }

  @Test
  void eachKeyIsRead() {
    String keys =
        "protocol = 'fix';venues = 3;logins = 4;heartbeat = '30s';takeover = 'evicts';drop_copy = true;cross_cancel = true";

    Scenario scenario = parse(keys);

    assertThat(scenario.venue().fix())
        .isEqualTo(
            new FixTerms(3, 4, true, new VenueRules(VenueRules.Engine.BUILT_IN, 30, true, true)));
    List<String> numbered = scenario.venue().fix().numbered(scenario.symbols());
    assertThat(numbered.get(VenueSymbols.first(2) + 1)).isEqualTo("S5");
    assertThat(Arrays.stream(Workload.of(scenario).deployments().get(0).symbols()))
        .allMatch(number -> numbered.get(number).startsWith("S"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          logins = 2 | needs protocol
          protocol = 'fix';heartbeat = '1500ms' | whole seconds
          protocol = 'fix';venues = 17 | 16
          protocol = 'fix';engine = 'quickfix';takeover = 'evicts' | cannot evict
          """)
  void impossibleKeysAreRefused(String keys, String cause) {
    assertThatThrownBy(() -> parse(keys))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(cause);
  }

  private static Scenario parse(String keys) {
    String table = "[exchange]\n" + keys.replace(';', '\n') + "\n";
    return Scenario.parse(ScenarioTest.GOOD.replace("[exchange]\n", table), ScenarioTest.FILE);
  }
}
