package dev.twinlane.admin.audit;

import static dev.twinlane.wire.Report.Type.CANCELLED_UNSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.node.admin.Reported;
import dev.twinlane.output.Spelling;
import dev.twinlane.trail.Trail;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Where a selection ends, and how little of it a listing reads. */
class SelectionTest extends AuditFixture {
  private static final long SECOND_NS = 1_000_000_000L;
  private static final Filter FILLS = Filter.parse("fills", "", "", "", "", "");

  @Test
  void aPollerThatGoesOnFromTheNamedEndGetsEachFillOnce() throws IOException {
    trade(2);
    long slowerNs = lane.timeNs += SECOND_NS;
    trade(3);
    long fasterNs = lane.timeNs += SECOND_NS;
    lane.settle();

    Audit uneven = lanesUpTo(slowerNs, fasterNs);
    String until = uneven.select(FILLS, false).until().orElseThrow();
    assertThat(until).isEqualTo(Spelling.time(slowerNs));
    assertThat(rows(uneven, FILLS)).map(row -> row.get("lane")).containsExactly("0", "0", "1", "1");
    assertThat(rows(lanesUpTo(fasterNs, fasterNs), FILLS.since(until))).hasSize(6);

    String later = Spelling.time(fasterNs);
    assertThat(uneven.select(FILLS.since(later), false).until()).contains(later);
    String early = Spelling.time(slowerNs - 1);
    assertThat(uneven.select(Filter.parse("fills", "", "", "", "", early), false).until())
        .contains(early);

    List<Row> all = new ArrayList<>();
    uneven.select(FILLS, true).read(all::add);
    assertThat(all).as("a partial export").hasSize(10);
    all.clear();
    uneven.select(FILLS.since(Spelling.time(1)), true).read(all::add);
    assertThat(all).as("a partial poll").hasSize(4);
  }

  @Test
  void noEndIsNamedUnlessTheFilesOfEveryLaneReachIt() throws IOException {
    trade(1);
    lane.settle();
    assertThat(lanesUpTo(lane.timeNs, 0).select(FILLS, false).until()).isEmpty();

    Coverage ahead = new Coverage(Optional.empty(), new Reported(lane.timeNs, Long.MAX_VALUE));
    Selection early =
        new Audit(ScriptedLane.CLUSTER, Map.of(0, site()), symbol -> "S", any -> ahead)
            .select(FILLS, false);
    assertThat(early.until()).isEmpty();
    assertThat(early.doubts()).isNotEmpty();
  }

  @Test
  void theLastRowsAreFoundWithoutReadingTheOthers() throws IOException {
    Order unsent = order(lane.ticks(1), 0);
    log(CANCELLED_UNSENT, unsent, 0);
    log(CANCELLED_UNSENT, unsent, 0);
    List<String> ids = trade(600);
    lane.settle();

    List<Object> read = new ArrayList<>();
    long others =
        audit(List.of(data, archive))
            .select(everything(), true)
            .readLast(50, row -> read.add(row.cells()[0]));

    assertThat(read)
        .containsAll(ids.subList(550, 600))
        .doesNotHaveDuplicates()
        .hasSizeLessThan(200);
    assertThat(others + read.size()).isEqualTo(601);
  }

  /** Returns two lanes with the same record, which are known to be whole up to different times. */
  private Audit lanesUpTo(long... beforeNs) {
    return new Audit(
        ScriptedLane.CLUSTER,
        new TreeMap<>(Map.of(0, site(), 1, site())),
        symbol -> "S",
        number -> new Coverage(Optional.empty(), new Reported(beforeNs[number], 1)));
  }

  private List<Trail> site() {
    return List.of(Audit.trailIn(List.of(data, archive), ScriptedLane.CLUSTER, 0));
  }

  @Test
  void aCorrectedFillAddsUpInTheExportAndTheExplanation() throws Exception {
    Order order = order(lane.ticks(1), 0);
    log(Report.Type.ACCEPTED, order, 100);
    fill(order, 100, 123_400, 0);
    Report bust = report(Report.Type.BUSTED, order);
    bust.fillQuantity = 100;
    bust.fillPrice = 123_400;
    lane.report(bust);
    fill(order, 60, 123_400, 0);
    lane.settle();

    Audit audit = audit(List.of(data, archive));
    assertThat(rows(audit, FILLS))
        .map(row -> row.get("quantity"))
        .containsExactly("100", "-100", "60");
    assertThat(audit.explain(id(order)).order().filledQuantity()).isEqualTo(60);
  }
}
