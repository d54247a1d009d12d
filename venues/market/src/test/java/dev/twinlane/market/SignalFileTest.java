package dev.twinlane.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SignalFileTest {
  @TempDir Path directory;

  @Test
  void aSpreadsheetsFileReadsLikeACleanOne() throws IOException {
    assertThat(
            read(
                "\uFEFFTargets\r\n\r\nA; Time ;B;\r\n;00:00:02;\"x;y\";\r\n;;;\r\n007;00:00:01;;\r\n"))
        .containsExactly(
            new SignalFile.Timed(1_000_000_000, Map.of("A", "007")),
            new SignalFile.Timed(2_000_000_000, Map.of("B", "x;y")));
  }

  @Test
  void mistakesAreNamed() {
    assertThatThrownBy(() -> read("A,B\n1,2\n")).hasMessageContaining("needs headings");
    assertThatThrownBy(() -> read("time,A,A\n")).hasMessageContaining("two columns are headed 'A'");
    assertThatThrownBy(() -> read("time,A\n")).hasMessageContaining("no signals");
    assertThatThrownBy(() -> read("time,A\nsoon,1\n"))
        .hasMessageContaining("line 2: the time is 'soon'");
    assertThatThrownBy(() -> read("time,A\n09:30:00,1,000\n"))
        .hasMessageContaining("needs a heading");
  }

  @Test
  void theDateMayHaveAColumnOfItsOwn() throws IOException {
    assertThat(read("Date;Time;A\n2024-01-31;14:30:12;7\n"))
        .isEqualTo(read("time,A\n2024-01-31 14:30:12,7\n"));
    assertThat(read("time,date\n2024-01-31 14:30:12,2024-03-15\n").get(0).values())
        .containsOnlyKeys("date");
  }

  @ParameterizedTest
  @CsvSource({"NaN, NaN, true", "n/a, n/a, true", "7, pending, true", "buy, NA, false"})
  void textInPlaceOfANumberIsDoubted(String first, String second, boolean doubted)
      throws IOException {
    assertThat(
            SignalFile.doubt(read("time;A\n00:00:01;" + first + "\n00:00:02;" + second))
                .isPresent())
        .isEqualTo(doubted);
  }

  private List<SignalFile.Timed> read(String text) throws IOException {
    return SignalFile.read(
        Files.writeString(directory.resolve("signals.csv"), text), FileOptions.NONE);
  }
}
