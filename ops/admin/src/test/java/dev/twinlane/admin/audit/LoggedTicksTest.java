package dev.twinlane.admin.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoggedTicksTest extends AuditFixture {
  @TempDir Path copy;

  @Test
  void filesThatEndInTheMiddleOfAPastDayAreIncomplete() throws IOException {
    lane.timeNs = 10_957 * DAY_NS;
    lane.add(new Entry.Session(0, lane.timeNs, true));
    lane.ticks(5);
    lane.timeNs += DAY_NS / 24;
    lane.ticks(5);

    assertThatThrownBy(() -> exportTicks("", false))
        .hasMessageContainingAll("INCOMPLETE", "2000-01-01T01:00", "--partial");
    assertThat(exportTicks("", true)).hasSize(1);
    assertThat(exportTicks("2000-01-01T00:30:00Z", false)).isEmpty();

    lane.add(new Entry.Session(99, lane.timeNs, false));
    assertThat(exportTicks("", false)).isEmpty();
  }

  /** Returns what the export says it lacks. */
  private List<String> exportTicks(String to, boolean partial) throws IOException {
    lane.settle();
    copy(data, copy.resolve("data"), "");
    copy(archive, copy.resolve("archive"), "");
    LoggedTicks ticks =
        new LoggedTicks(
            new LogDirectories(List.of(copy)),
            symbol -> "S" + symbol,
            Filter.parse("orders", NAME, "", "", "", to));
    ticks.writeCsv(OutputStream.nullOutputStream(), partial);
    return ticks.gaps();
  }
}
