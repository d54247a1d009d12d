package dev.twinlane.trail;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeDisk;
import dev.twinlane.fakes.World;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.junit.jupiter.api.Test;

class TrailAppenderTest {
  private static final int REPORT_BYTES = 134;

  private final FakeDisk archive =
      new World(1).start("north.log/0", environment -> nowNs -> Long.MAX_VALUE).archive();
  private final Map<String, Integer> everWritten = new HashMap<>();
  private VolumeWriter volumeWriter = new VolumeWriter(archive, 1, 0, 4 << 20, false);
  private long last;

  @Test
  void aBusyLaneWritesEachReportOnceAndDeletesNothing() throws IOException {
    add(6, 8000);
    assertThat(archive.sizes()).isEqualTo(everWritten).hasSize(6);
    assertThat(writtenBytes()).isLessThan(last * REPORT_BYTES * 11 / 10);
    assertEachReportIsHeldOnce();
  }

  @Test
  void aQuietLanesPartsAreJoinedIntoFewVolumes() throws IOException {
    add(76, 1000);
    assertThat(volumes()).as("two whole volumes and two parts").hasSize(4);
    assertThat(writtenBytes()).isLessThan(last * REPORT_BYTES * 4);
    assertEachReportIsHeldOnce();
  }

  @Test
  void partsThatARestartLeftUnjoinedStay() throws IOException {
    add(7, 1000);
    volumeWriter = new VolumeWriter(archive, 1, 0, 4 << 20, false);
    assertThat(volumeWriter.end()).isEqualTo(last);
    add(4, 1000);
    add(1, 8000);
    add(1, 1);
    assertEachReportIsHeldOnce();
  }

  private void add(int saves, int reportsEach) throws IOException {
    MutableDirectBuffer records = new ExpandableArrayBuffer();
    Report report = new Report();
    report.type = Report.Type.ACCEPTED;
    for (int save = 0; save < saves; save++) {
      int end = 0;
      for (int i = 0; i < reportsEach; i++) {
        end = Records.putHeader(records, end, ++last, report.write(records, Records.body(end)));
      }
      volumeWriter.add(records, end, last - reportsEach + 1, last);
      everWritten.putAll(archive.sizes());
    }
  }

  private long writtenBytes() {
    return everWritten.values().stream().mapToLong(Integer::longValue).sum();
  }

  private List<TrailFileName.Shelved> volumes() throws IOException {
    return TrailFileName.list(List.of(archive), 0, TrailFileName.Kind.TRAIL);
  }

  private void assertEachReportIsHeldOnce() throws IOException {
    List<Long> positions = new ArrayList<>();
    for (TrailFileName.Shelved shelved : volumes()) {
      try (TrailFile volume = new TrailFile().open(shelved)) {
        volume.reports(1, (position, report) -> positions.add(position));
      }
    }
    assertThat(positions).isEqualTo(LongStream.rangeClosed(1, last).boxed().toList());
  }
}
