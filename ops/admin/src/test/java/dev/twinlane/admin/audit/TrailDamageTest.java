package dev.twinlane.admin.audit;

import static dev.twinlane.io.Site.NORTH;
import static dev.twinlane.io.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.fakes.FakeDisk;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Names;
import dev.twinlane.log.store.Inspection;
import dev.twinlane.trail.TrailInspection;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.OrderIds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the trail gives back after damage, gaps, power losses and a full archive. */
class TrailDamageTest extends AuditFixture {
  @Test
  void aDamagedVolumeIsReadAroundAndIsMadeAgainBeforeItsSegmentsExpire() throws IOException {
    List<String> all = trade(200);
    lane.fill(2);
    lane.settle();
    String volume = ScriptedLane.file(archive, ".trail1");
    archive.flipBit(volume, 4096 + 17, 0);

    List<Inspection.Flaw> flaws = new ArrayList<>();
    new TrailInspection(List.of(archive), 0).checkPages(flaws::add);
    assertThat(flaws)
        .singleElement()
        .matches(at -> at.file().endsWith(volume) && at.offset() == 4096);
    assertThatThrownBy(() -> ids(everything(), archive)).hasMessageContaining("has gaps");
    assertThat(ids(everything(), archive, data)).isEqualTo(all);
    lane.expire();
    assertThat(ids(everything(), archive)).isEqualTo(all);
  }

  @Test
  void theOtherSiteFillsAGapThatIsOtherwiseReported() throws IOException {
    List<String> all = trade(200);
    lane.fill(2);
    lane.expire();
    FakeDisk other = lane.at(SOUTH).archive();
    archive.delete(ScriptedLane.file(archive, ".trail1"));
    other.delete(other.list().stream().filter(name -> name.endsWith(".trail1")).toList().get(4));

    OrderIds.Parts first = OrderIds.parse(all.get(0));
    assertThat(audit(List.of(archive)).explain(first).notes())
        .anyMatch(note -> note.contains("missing"));
    assertThatThrownBy(() -> ids(everything(), other)).hasMessageContaining("has gaps");
    Audit both = audit(List.of(archive), List.of(other));
    assertThat(both.explain(first).notes()).isEmpty();
    assertThat(rows(both, everything())).map(row -> row.get("order_id")).isEqualTo(all);
  }

  @Test
  void aKeeperGoesOnWhereItsFilesEndAfterAPowerLoss() throws IOException {
    List<String> all = new ArrayList<>();
    for (int life = 0; life < 4; life++) {
      all.addAll(trade(30 + life));
      lane.at(NORTH).node().powerLoss();
      lane.at(NORTH).node().restart();
      lane.world.runFor(World.SECOND_NS);
      lane.awaitLeader();
    }
    lane.settle();
    assertThat(ids(everything(), archive)).isEqualTo(all);
  }

  @Test
  void theArchiveIsWholeSoonAfterTheClose() throws IOException {
    List<String> all = new ArrayList<>(trade(2));
    lane.add(new Entry.Session(1, lane.timeNs, false));
    all.addAll(trade(2));
    lane.world.runFor(200 * World.MILLISECOND_NS);
    assertThat(ids(everything(), archive)).isEqualTo(all);
  }

  @Test
  void aFullArchiveRaisesOneAlarmAndLosesNoOrder() throws IOException {
    lane.settle();
    lane.at(NORTH).node().archive().setCapacityBytes(1);
    List<String> all = trade(100);
    assertThat(lane.at(NORTH).node().alarms()).singleElement().asString().contains("audit trail");
    lane.at(NORTH).node().archive().setCapacityBytes(Long.MAX_VALUE);
    lane.fill(2);
    lane.expire();
    assertThat(ids(everything(), archive)).isEqualTo(all);
  }

  @Test
  void anInspectionNamesTheFileAndOffsetOfEachKindOfDamage() throws IOException {
    lane.fill(5);
    lane.trim();
    assertThat(flaws()).isEmpty();

    List<String> segments =
        archive.list().stream().filter(name -> name.endsWith(".archive1")).toList();
    archive.flipBit(segments.get(0), 20_000, 3);
    assertThat(flaws())
        .singleElement()
        .matches(at -> at.file().endsWith(segments.get(0)) && !at.torn() && !at.missing())
        .matches(at -> at.offset() > 20_000 - 8_200 && at.offset() <= 20_000);
    archive.flipBit(segments.get(0), 20_000, 3);

    String newest = ScriptedLane.file(data, ".log1");
    data.flipBit(newest, data.sizes().get(newest) - 1, 0);
    assertThat(flaws()).singleElement().matches(Inspection.Flaw::torn);
    data.rename(newest, newest.replaceFirst("-after\\d+", "-after9"));
    archive.delete(
        segments.stream().filter(name -> !name.contains("-at1-")).findFirst().orElseThrow());
    assertThat(flaws())
        .anyMatch(flaw -> flaw.missing() && flaw.what().contains("no file before it"));
    archive.deleteAll("");
    assertThat(flaws())
        .extracting(Inspection.Flaw::what)
        .anyMatch(what -> what.contains("ends in term 9"));
  }

  @Test
  void theWitnesssFilesGiveWhatASiteMissed() throws IOException {
    List<String> all = new ArrayList<>(trade(5));
    lane.settle();
    lane.world.node(Names.logNode(SOUTH)).crash();
    all.addAll(trade(5));
    lane.settle();
    Disk[] left = {lane.at(SOUTH).disk(), lane.witness.disk()};

    assertThat(ids(everything(), left)).isEqualTo(all);
    OrderIds.Parts last = OrderIds.parse(all.get(9));
    assertThat(audit(List.of(left)).explain(last)).isEqualTo(audit(List.of(data)).explain(last));
  }

  private List<Inspection.Flaw> flaws() throws IOException {
    List<Inspection.Flaw> flaws = new ArrayList<>();
    Inspection.run(List.of(data, archive), 0, LogListing::check, flaws::add);
    return flaws;
  }
}
