package dev.twinlane.desk.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WitnessForecastTest {
  private static final long MB = 1 << 20;

  private final WitnessForecast forecast = new WitnessForecast();
  private long capacityMb = 10_000;
  private long second;

  @Test
  void quietTimeBeforeTheGrowthDoesNotSoftenThePace() {
    for (int i = 0; i < 20; i++) {
      assertThat(next(0).fullInSeconds()).isNull();
    }
    assertThat(next(100).fullInSeconds()).isEqualTo(99);
    assertThat(next(200).alert().orElseThrow().text()).contains("full in 98 s");
  }

  @Test
  void roomThatTheWitnessReportsDecides() {
    capacityMb = 600;
    next(0);
    assertThat(next(100).fullInSeconds()).isEqualTo(5);
  }

  @Test
  void forecastEndsWhenTheStoreShrinksOrStandsStill() {
    next(0);
    next(100);
    assertThat(next(50).fullInSeconds()).isNull();
    assertThat(next(51).alert()).as("hours away").isEmpty();

    assertThat(next(51).fullInSeconds()).isNull();
    assertThat(next(10_000).fullInSeconds()).isZero();
  }

  private WitnessForecast.Outlook next(long storedMb) {
    return forecast.add(storedMb * MB, (capacityMb - storedMb) * MB, ++second * 1_000_000_000);
  }
}
