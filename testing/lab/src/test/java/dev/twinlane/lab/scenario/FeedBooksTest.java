package dev.twinlane.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.BadInputException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeedBooksTest {
  @Test
  void booksAreThinUnlessTheScenarioAsks() {
    assertThat(read("moldudp64", "")).isEqualTo(new FeedBooks(1, 0, 0));
    assertThat(read("moldudp64", "deep_ratio = 0.5")).isEqualTo(new FeedBooks(1, 320, 0.5));
    assertThat(read("moldudp64", "book_orders = 1000000"))
        .isEqualTo(new FeedBooks(1, 1_000_000, 0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          venue     | book_orders = 100                  | 9: book_orders needs feed = "moldudp64"
          moldudp64 | feeds = 21                         | 9: each feed needs a symbol
          moldudp64 | feeds = 2                          | several feeds need protocol
          moldudp64 | deep_ratio = 1                     | 9: deep_ratio must be from 0 to 0.99
          moldudp64 | book_orders = 79\\ndeep_ratio = 0.5 | 9: with a deep_ratio, book_orders must be
          """)
  void refusesWhatNoFeedCanPlay(String feed, String keys, String cause) {
    assertThatThrownBy(() -> read(feed, keys.replace("\\n", "\n")))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(cause);
  }

  private static FeedBooks read(String feed, String keys) {
    String text =
        ScenarioTest.GOOD
            .replace("symbols = 20\n", "symbols = 20\n" + keys + "\n")
            .replace("[exchange]\n", "[exchange]\nfeed = '" + feed + "'\n");
    return Scenario.parse(text, ScenarioTest.FILE).venue().books();
  }
}
