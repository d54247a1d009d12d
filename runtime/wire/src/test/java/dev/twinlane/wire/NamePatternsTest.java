package dev.twinlane.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class NamePatternsTest {
  private final Random random = new Random(1);

  @Test
  void aQuestionMarkMayFollowAStar() {
    assertThat(NamePatterns.matches("maker-12", "maker-*?")).isTrue();
    assertThat(NamePatterns.matches("maker-", "maker-*?")).isFalse();
  }

  @Test
  void aPatternMeansWhatItsRegularExpressionDoes() {
    for (int i = 0; i < 20_000; i++) {
      String name = draw("ab");
      String pattern = draw("ab*?");
      assertThat(NamePatterns.matches(name, pattern))
          .as("%s against %s", name, pattern)
          .isEqualTo(name.matches(pattern.replace("?", ".").replace("*", ".*")));
    }
  }

  private String draw(String letters) {
    return random
        .ints(random.nextInt(7), 0, letters.length())
        .mapToObj(at -> letters.substring(at, at + 1))
        .collect(Collectors.joining());
  }
}
