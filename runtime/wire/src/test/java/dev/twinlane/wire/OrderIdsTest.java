package dev.twinlane.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.BadInputException;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.arbitraries.StringArbitrary;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;

class OrderIdsTest {
  private static final long MAX_POSITION = 1_900_000_000_000_000L;

  @Property(seed = "1")
  void anIdGivesBackItsPartsAndGrowsInLogOrder(
      @ForAll @LongRange(max = MAX_POSITION) long position,
      @ForAll @IntRange(max = OrderIds.MAX_ORDINALS - 1) int ordinal) {
    long id = OrderIds.of(position, ordinal);
    assertThat(OrderIds.position(id)).isEqualTo(position);
    assertThat(OrderIds.ordinal(id)).isEqualTo(ordinal);
    assertThat(id).isLessThan(OrderIds.of(position + 1, 0));
  }

  @Property(seed = "2")
  void theTextHasTwentyCharactersAndLosesNothing(
      @ForAll @IntRange(max = OrderIds.CLUSTER_IDS - 1) int cluster,
      @ForAll @IntRange(max = OrderIds.MAX_LANES - 1) int lane,
      @ForAll @IntRange(max = OrderIds.MAX_STRATEGIES - 1) int strategy,
      @ForAll @LongRange long id) {
    String text = OrderIds.text(cluster, lane, strategy, id);
    assertThat(text).matches("[0-9A-Za-z]{20}");
    assertThat(List.of(value(text, 0, 5), value(text, 5, 6), value(text, 6, 9), value(text, 9, 20)))
        .containsExactly((long) cluster, (long) lane, (long) strategy, id);
    assertThat(OrderIds.parse(" " + text + "\r\n"))
        .isEqualTo(new OrderIds.Parts(cluster, lane, strategy, id));
  }

  @Property(seed = "3", tries = 3000)
  void anyTextIsRefusedOrIsExactlyTheIdThatItReadsAs(@ForAll("nearIds") String text) {
    boolean wellFormed =
        text.strip().matches("[0-9A-Za-z]{20}")
            && text.strip().substring(9).compareTo("AzL8n0Y58m7") <= 0;
    if (wellFormed) {
      assertThat(OrderIds.parse(text).text()).isEqualTo(text.strip());
    } else {
      assertThatThrownBy(() -> OrderIds.parse(text))
          .isInstanceOf(BadInputException.class)
          .hasMessageMatching("an order ID has 20 letters and digits; [ -~]+");
    }
  }

  @Provide
  Arbitrary<String> nearIds() {
    StringArbitrary plain = Arbitraries.strings().alpha().numeric();
    return Arbitraries.oneOf(
        Arbitraries.strings(),
        Arbitraries.of("000000000AzL8n0Y58m7", "000000000AzL8n0Y58m8"),
        plain.ofMinLength(19).ofMaxLength(21),
        plain.withChars(" -\u0661\u00e9").ofLength(20));
  }

  private static long value(String text, int from, int to) {
    long value = 0;
    for (int i = from; i < to; i++) {
      char digit = text.charAt(i);
      value = value * 62 + Character.digit(digit, 36) + (Character.isLowerCase(digit) ? 26 : 0);
    }
    return value;
  }
}
