package dev.twinlane.admin.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.wire.Report;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class VenueTimeTest extends AuditFixture {
  @BeforeEach
  void bookALateFill() throws IOException {
    trade(1);
    Report late = report(Report.Type.FILL, order(lane.ticks(1), 0));
    late.details =
        new Report.Details("E1", "", "", "", "", "", "", "35=8|60=19700101-00:00:00.123|");
    lane.report(late);
    lane.settle();
  }

  @Test
  void aLateFillIsDatedByItsTrade() throws IOException {
    assertThat(export(Filter.parse("fills", "", "", "", "", ""), data, archive).get(1).get("time"))
        .startsWith("1970-01-01T00:00:00.123");
  }

  @Test
  void aLateFillKeepsTheTimeAtWhichItTraded() throws IOException {
    assertThat(export(Filter.parse("fills", "", "", "", "", ""), data, archive))
        .map(row -> row.get("venue_fields"))
        .satisfiesExactly(
            time -> assertThat(time).isEmpty(),
            time ->
                assertThat(time).matches("60=19700101-00:00:00\\.123 booked=[-\\d]+T[\\d:.]+Z"));
  }
}
