package dev.twinlane.feed.own;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.adapter.FeedAdapter;
import dev.twinlane.adapter.FeedDecoder;
import dev.twinlane.adapter.FeedOutput;
import dev.twinlane.adapter.example.ExampleFeed;
import dev.twinlane.wire.Instrument;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ordering, gaps and prices, as the author of a decoder sees them. */
class FeedTrialTest {
  private final FeedTrial trial =
      new FeedTrial(new ExampleFeed(), Map.of("user", "ann"), "AAA", "BBB");

  private static byte[] bytes(String... lines) {
    return Stream.of(lines)
        .map(line -> line + " 5\n")
        .collect(Collectors.joining())
        .getBytes(US_ASCII);
  }

  @Test
  void aStreamIsReadWhereverItIsCut() {
    assertThat(trial.sent()).asString(US_ASCII).isEqualTo("SUBSCRIBE ann AAA BBB\n");
    trial.receive(
        bytes("7 B AAA 99.95 300", "8 T ZZZ 1 1", "9 A BBB 0 0", "10 T AAA 100 5", "11 H"));
    assertThat(trial.heard())
        .containsExactly("AAA bid 300 at 99.95", "BBB ask none", "AAA trade 5 at 100");
    assertThat(trial.lastTimeNs()).isEqualTo(5);
  }

  @Test
  void aStreamsRepeatIsLeftOutAndItsGapIsToldAtOnce() {
    trial.sent();
    trial.receive(bytes("1 T AAA 1 1", "1 T AAA 1 1", "3 T AAA 1 3", "5 H"));
    assertThat(trial.heard()).containsExactly("AAA trade 1 at 1", "gap", "AAA trade 3 at 1", "gap");
    assertThat(trial.sent()).asString(US_ASCII).startsWith("SUBSCRIBE");
  }

  @Test
  void datagramsArePutInOrderAndOneThatNeverComesIsAGap() {
    trial.receiveDatagram(bytes("1 T AAA 1 1"));
    trial.receiveDatagram(bytes("4 H")).receiveDatagram(bytes("4 T AAA 1 4", "5 T AAA 1 5"));
    trial.receiveDatagram(bytes("1 T AAA 1 1", "2 T AAA 1 2", "3 T AAA 1 3"));
    trial.receiveDatagram(bytes("7 T AAA 1 7")).advance(Duration.ofMillis(9));
    assertThat(trial.heard())
        .isEqualTo(IntStream.rangeClosed(1, 5).mapToObj(i -> "AAA trade " + i + " at 1").toList());

    trial.advance(Duration.ofMillis(1)).receiveDatagram(bytes("6 T AAA 1 6"));
    assertThat(trial.heard()).containsExactly("gap", "AAA trade 7 at 1");
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 2})
  void aTickOfASymbolThatTheFeedLacksFailsItsDecoderEvenWithNoSize(int symbol) {
    FeedAdapter careless =
        new FeedAdapter() {
          @Override
          public String name() {
            return "careless";
          }

          @Override
          public FeedDecoder decoder(Map<String, String> options, List<String> tickers) {
            return (bytes, out) -> out.bid(1, symbol, 0, 0);
          }
        };
    FeedTrial own = new FeedTrial(careless, Map.of(), "AAA", "BBB");
    assertThatThrownBy(() -> own.receive(bytes("CLEAR")))
        .hasMessage("the feed's symbols are 0 to 1, and a tick has " + symbol);
  }

  @Test
  void aNewCountThatSoonPassesTheOldIsAGapAndOldMessagesSentAgainAreNone() {
    IntStream.rangeClosed(1, 5).forEach(this::receiveSlowly);
    IntStream.of(2, 3, 6, 6, 7).forEach(this::receiveSlowly);
    assertThat(trial.heard()).hasSize(7).doesNotContain("gap");

    IntStream.rangeClosed(1, 8).forEach(this::receiveSlowly);
    assertThat(trial.heard()).containsExactly("gap", "AAA trade 8 at 1");
  }

  private void receiveSlowly(int number) {
    trial.receiveDatagram(bytes(number + " T AAA 1 " + number)).advance(Duration.ofMillis(60));
  }

  @Test
  void aSourceThatCountsAnewIsNotTakenForRepeatsForEver() {
    trial.receiveDatagram(bytes("900 T AAA 1 1")).receiveDatagram(bytes("1 T AAA 1 1"));
    trial.advance(Duration.ofMillis(1001));
    assertThatThrownBy(() -> trial.receiveDatagram(bytes("2 H"))).hasMessageContaining("gone back");
  }

  @ParameterizedTest
  @CsvSource({"12,12", "0.00005,0.0001", "1.23454999,1.2345", "007.50,7.5", ".5,0.5", "3.,3"})
  void aPriceIsRoundedToItsInstrumentsDecimals(String text, String price) {
    assertThat(trial.receive(bytes("1 B AAA " + text + " 1")).heard())
        .containsExactly("AAA bid 1 at " + price);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1e3", "-", "1.2.3", "99999999999999999999"})
  void whatIsNoPriceEndsTheConnection(String text) {
    assertThatThrownBy(() -> trial.receive(bytes("1 B AAA " + text + " 1")))
        .hasMessageContaining("is not a price");
  }

  @Test
  void eachOfAVenuesTickersIsFound() {
    List<String> names = IntStream.range(0, 65_536).mapToObj(i -> "S" + i).toList();
    Tickers tickers = new Tickers(names.stream().map(Instrument::named).toList());
    assertThat(names.stream().mapToInt(tickers::symbol).toArray())
        .isEqualTo(IntStream.range(0, 65_536).toArray());
    assertThat(tickers.symbol("S")).isEqualTo(FeedOutput.UNLISTED);
  }
}
