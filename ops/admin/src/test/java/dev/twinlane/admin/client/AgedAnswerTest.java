package dev.twinlane.admin.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.wire.Settings;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AgedAnswerTest {
  private static final long SECOND_NS = 1_000_000_000L;

  @Test
  void aReplicaThatOnlyLacksAVenuesReportsDoesNotLag() {
    Survey none = new Survey(Map.of(), Map.of(), null, Map.of(), Map.of(), Map.of());
    var age = new AdminMessage.Age(100 * SECOND_NS, 77 * SECOND_NS, 100 * SECOND_NS);

    AgedAnswer<String> answer = AgedAnswer.of("books", age, none, 0);

    assertThat(answer.lags(Settings.DEFAULTS)).isFalse();
    assertThat(answer.gaps(Settings.DEFAULTS, "maker"))
        .singleElement()
        .asString()
        .contains("a venue's reports are late", "23.0 s");
  }
}
