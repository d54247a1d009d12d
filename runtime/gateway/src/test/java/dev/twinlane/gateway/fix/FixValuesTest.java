package dev.twinlane.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Pricing;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FixValuesTest {
  private final Random random = new Random(1);

  @Test
  void pricesAreReadAndRoundedAsBigDecimalDoes() {
    for (int i = 0; i < 20_000; i++) {
      BigDecimal price = BigDecimal.valueOf(random.nextInt() / 5 * 5L, random.nextInt(9));
      assertThat(FixValues.price(price.toPlainString()))
          .isEqualTo(price.movePointRight(4).setScale(0, RoundingMode.HALF_EVEN).longValueExact());
    }
    assertThat(FixValues.price(".5") + FixValues.price("002.")).isEqualTo(25_000);
  }

  @Test
  void timestampsAreReadAndWrittenAsTheJdkWritesThem() {
    DateTimeFormatter jdk =
        DateTimeFormatter.ofPattern("uuuuMMdd-HH:mm:ss.SSS", Locale.ROOT).withZone(ZoneOffset.UTC);
    for (int i = 0; i < 2000; i++) {
      long timeNs = random.nextLong(4_000_000_000_000L) * 1_000_000;
      String text = jdk.format(Instant.ofEpochSecond(0, timeNs));
      assertThat(FixValues.timestampNs(text)).isEqualTo(timeNs);
      assertThat(FixValues.timestampText(timeNs + random.nextInt(1_000_000))).isEqualTo(text);
    }
  }

  @Test
  void pricesAreWrittenAsBigDecimalDoes() {
    for (int i = 0; i < 20_000; i++) {
      Pricing pricing = new Pricing(1, 4 + random.nextInt(6), random.nextBoolean());
      long steps = (random.nextInt(2001) - 1000) * (long) Math.pow(10, random.nextInt(9));
      long stored = pricing.zero() + (pricing.signed() ? steps : Math.abs(steps));
      assertThat(FixValues.priceText(stored, pricing))
          .isEqualTo(pricing.decimal(stored).stripTrailingZeros().toPlainString());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-", ".", "1.5", "1.01", "1..0", "1 ", "--1", "99999999999999999999"})
  void whatIsNoWholeNumberIsRefused(String text) {
    assertThatThrownBy(() -> FixValues.whole(text)).isInstanceOf(MalformedException.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "20270108",
        "20270230-10:00:00",
        "20270108-24:00:00",
        "20270108-10:00:0",
        "20270108-10:00:001",
        "20270108-10-00-00",
        "99990108-10:00:00",
        "20270108-10:00:00.1Z"
      })
  void whatIsNoTimestampIsRefused(String text) {
    assertThatThrownBy(() -> FixValues.timestampNs(text)).isInstanceOf(MalformedException.class);
  }
}
