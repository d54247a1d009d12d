package dev.twinlane.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvWriterTest {
  @Test
  void itWritesWhatTheLibraryWould(@TempDir Path directory) throws IOException {
    List<@Nullable Object[]> rows =
        List.of(
            new @Nullable Object[] {Long.MIN_VALUE, -1, 0, new BigDecimal("-0.25"), true, null},
            new Object[] {"BRK.B", "=X", "-1", "a,b", "a \"b\"", "a\nb", "a ", "#1", "é€𝄞"},
            new Object[] {"x".repeat(70_000), "x".repeat(70_000) + "é"});
    Path file = directory.resolve("table.csv");
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    CsvWriter csv = new CsvWriter(out);

    csv.write(new Object[] {"heading"});
    try (TableWriter table = new TableWriter(file, List.of("heading"))) {
      for (@Nullable Object[] row : rows) {
        table.row(row);
        csv.write(row);
      }
    }
    csv.flush();

    assertThat(file).hasBinaryContent(out.toByteArray());
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, -1, 10_000, 100_000_000, 64_000_000_000L, 1_706_711_400_003_000_000L})
  void aShortTimeIsSpelledAsAnInstantIs(long timeNs) {
    assertThat(Spelling.shortTime(timeNs)).isEqualTo(Instant.EPOCH.plusNanos(timeNs).toString());
  }
}
