package dev.twinlane.fakes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class KnownBugTest {
  @Test
  void onlyTheNamedFailureIsTheBug() {
    assertThatCode(() -> sentTwice(1)).doesNotThrowAnyException();
    assertThatThrownBy(() -> sentTwice(2)).isInstanceOf(KnownBug.class);
    assertThatThrownBy(() -> sentTwice(0)).isInstanceOf(AssertionError.class);
    assertThatThrownBy(() -> sentTwice(20)).isInstanceOf(AssertionError.class);
  }

  @Test
  void aGreaterHarmIsNotTheBug() {
    assertThatCode(() -> KnownBug.costs("expired", 0, 5)).doesNotThrowAnyException();
    assertThatThrownBy(() -> KnownBug.costs("expired", 5, 5)).isInstanceOf(KnownBug.class);
    assertThatThrownBy(() -> KnownBug.costs("expired", 6, 5)).isInstanceOf(AssertionError.class);
  }

  private static void sentTwice(int times) {
    KnownBug.shows("expected: 1 but was: 2", () -> assertThat(times).isEqualTo(1));
  }
}
