package dev.twinlane.engine.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ProbedPatternTest {
  private static final List<String> SIGNS =
      List.of(
          ("a a b b . ( ( ) ) ) (?: (?i) (?= (?<! (?<n> (?> | * + ? {2} {0,1} {1,} ^ $ \\b \\1 \\k<n>"
                  + " [ [^ ] ] \\Q \\E \\( \\? \\{ } \\p{L} \\x{61} \\d")
              .split(" "));

  @Test
  void probesChangeNoMatch() {
    Random random = new Random(1);
    int sound = 0;
    for (int i = 0; i < 100_000; i++) {
      String regex =
          random
              .ints(1 + i % 7, 0, SIGNS.size())
              .mapToObj(SIGNS::get)
              .collect(Collectors.joining());
      if (isSound(regex)) {
        sound++;
        ProbedPattern pattern = ProbedPattern.of(regex);
        assertThat(matches(pattern.probed())).as(regex).isEqualTo(matches(pattern.written()));
      }
    }
    assertThat(sound).isGreaterThan(10_000);
  }

  private static boolean isSound(String regex) {
    try {
      return Pattern.compile(regex).pattern().equals(regex);
    } catch (PatternSyntaxException mistake) {
      return false;
    }
  }

  private static String matches(Pattern pattern) {
    return pattern.matcher("aab Ab(?a]b1 {2}=bb").replaceAll("<$0>");
  }
}
