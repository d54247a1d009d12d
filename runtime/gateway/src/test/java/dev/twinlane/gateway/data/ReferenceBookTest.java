package dev.twinlane.gateway.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.api.TickKind;
import dev.twinlane.gateway.data.StyledVenue.Style;
import dev.twinlane.gateway.data.StyledVenue.Tick;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Plain books change at random, from any start, and a venue describes that. The ticks must be
 * exactly their trades and their best levels, in order, however late snapshots are answered.
 */
class ReferenceBookTest {
  private static final int SEEDS = Integer.getInteger("feed.seeds", 60);

  @ParameterizedTest
  @EnumSource
  void theTicksAreThoseOfThePlainBooks(Style style) {
    for (int seed = 0; seed < SEEDS; seed++) {
      play(seed, List.of(style, style), UnaryOperator.identity());
    }
  }

  @ParameterizedTest
  @EnumSource
  void alsoBesideASymbolThatHasDepth(Style style) {
    for (int seed = 3; seed < 4 * SEEDS; seed += 4) {
      play(seed, List.of(Style.BY_PRICE, style), UnaryOperator.identity());
    }
  }

  @ParameterizedTest
  @CsvSource({"SNAPSHOTS, 0", "TOP_BY_CHANGE, 0", "TOP_BY_NEW, 1", "TOP_BY_NEW_ID, 1"})
  void aVenueThatSendsWhatWasAskedForIsAskedOnceAtMost(Style style, int questions) {
    assertThat(play(3, List.of(style), UnaryOperator.identity(), 1).questions).isEqualTo(questions);
  }

  /** Regression for K206. */
  @ParameterizedTest
  @EnumSource
  void whereSnapshotsAreRefusedAQuoteIsRightOrEmpty(Style style) {
    for (int seed = 0; seed < SEEDS; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      StyledVenue venue = new StyledVenue(List.of(style, style));
      venue.onAlarm = alarm -> assertThat(alarm).contains("full_book");
      venue.line =
          sent -> List.of(sent.get(0).replaceFirst("35=W (\\S+ 262=SNAP\\d+) .*", "35=Y $1"));
      venue.answerRequests();
      for (int step = 1; step <= 300; step++) {
        change(venue, random, 2, 6, step);
        venue.answerRequests();
        venue.outlastPatience();
        for (Map.Entry<Tick, Tick> quote : venue.heard.last.entrySet()) {
          assertThat(quote.getValue())
              .as(() -> String.join("\n", venue.said))
              .isIn(quote.getKey(), venue.truth.last.get(quote.getKey()));
        }
      }
      if (style == Style.BY_PRICE || style == Style.BY_ID) {
        assertThat(venue.heard.last).as("once the style has shown").isEqualTo(venue.truth.last);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"279=2, 0", "279=1, 0", "279=0 269=2, 0", "279=0 269=2, 2"})
  void aMessageThatIsLostOrRepeatedIsCaught(String mark, int copies) {
    UnaryOperator<List<String>> breach =
        sent -> sent.get(0).contains(mark) ? Collections.nCopies(copies, sent.get(0)) : sent;
    assertThatThrownBy(() -> play(3, List.of(Style.BY_ID), breach)).hasMessageContaining("seed 3");
  }

  private static StyledVenue play(int seed, List<Style> styles, UnaryOperator<List<String>> line) {
    return play(seed, styles, line, 12);
  }

  /** Answers come after up to {@code latest} steps. */
  private static StyledVenue play(
      int seed, List<Style> styles, UnaryOperator<List<String>> line, int latest) {
    SplittableRandom random = new SplittableRandom(seed);
    StyledVenue venue = new StyledVenue(styles);
    venue.line = line;
    for (int symbol = 0; symbol < styles.size(); symbol++) {
      for (int level = symbol == 0 ? seed % 4 : random.nextInt(4); level > 0; level--) {
        venue.book(symbol, TickKind.BID).put((long) level, 1L);
        venue.book(symbol, TickKind.ASK).put(20L - level, 1L);
      }
    }
    venue.answerRequests();
    int prices = 3 + random.nextInt(7);
    int answerEvery = 1 + random.nextInt(latest);
    for (int step = 1; step <= 300; step++) {
      change(venue, random, styles.size(), prices, step);
      if (step % answerEvery == 0 || step == 300) {
        venue.answerRequests();
        compare(venue, seed, answerEvery > 1 && styles.stream().anyMatch(Style::letsLevelsFallOff));
      }
    }
    return venue;
  }

  private static void change(
      StyledVenue venue, SplittableRandom random, int symbols, int prices, int step) {
    int symbol = random.nextInt(symbols);
    TickKind side = StyledVenue.SIDES.get(random.nextInt(2));
    long price = side == TickKind.BID ? 1L + random.nextInt(prices) : 19L - random.nextInt(prices);
    int choice = random.nextInt(100);
    if (choice < 10) {
      venue.trade(symbol, 10, 1L + random.nextInt(2));
    } else if (choice == 10 && step > 100) {
      venue.snapshot(symbol);
    } else {
      boolean goes = venue.book(symbol, side).containsKey(price) && random.nextInt(4) > 0;
      venue.set(symbol, side, price, goes ? 0 : 1L + random.nextInt(99));
    }
  }

  /** A level that falls off again before the snapshot comes stays unknown, and shows as none. */
  private static void compare(StyledVenue venue, int seed, boolean mayNotKnow) {
    List<Tick> heard = venue.heard.all;
    List<Tick> truth = venue.truth.all;
    Supplier<String> story = () -> "seed " + seed + ", after\n" + String.join("\n", venue.said);
    assertThat(venue.heard.last).as(story).isEqualTo(venue.truth.last);
    if (mayNotKnow && !heard.equals(truth) && heard.removeIf(tick -> tick.size() == 0)) {
      Iterator<Tick> rest = truth.iterator();
      for (Tick tick : heard) {
        while (rest.hasNext() && !rest.next().equals(tick)) {
          rest.remove();
        }
      }
      truth
          .subList(Math.min(heard.size(), truth.size()), truth.size())
          .removeIf(tick -> tick.kind() != TickKind.TRADE);
    }
    assertThat(heard).as(story).isEqualTo(truth);
    heard.clear();
    truth.clear();
  }
}
