package dev.twinlane.admin.audit;

import static dev.twinlane.wire.Report.Type.ACCEPTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.twinlane.io.Link;
import dev.twinlane.trail.StoredTrail;
import dev.twinlane.trail.Trail;
import dev.twinlane.trail.TrailMessage;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An answer does not grow with the number of changes that a strategy has had. */
class LongHistoryTest extends AuditFixture {
  @Test
  void answerHoldsOneVersionAndStillTellsSinceWhenEachSettingHeld() throws IOException {
    String large = "7".repeat(20_000);
    for (int change = 1; change <= 60; change++) {
      revise(change, change < 30 ? "a1" : "b2", large + (change == 10 || change > 50 ? "x" : ""));
    }
    Order order = order(lane.ticks(9), 0);
    log(ACCEPTED, order, 100);
    revise(61, "c3", large);
    lane.settle();

    Trail trail = new StoredTrail(List.of(data, archive), ScriptedLane.CLUSTER, 0);
    assertThat(TrailMessage.CODEC.toBytes(new TrailMessage.Found(trail.about(0, order.id))).length)
        .isLessThan(2 * large.length());
    Explanation story = explain(order, data, archive);
    assertThat(story.code().set().change()).isEqualTo(30);
    assertThat(story.parameters())
        .extracting(Explanation.Setting::name, setting -> setting.set().change())
        .containsExactly(tuple("lot", 51L), tuple("width", 0L));
  }

  @Test
  void limitOnAPositionsValueIsShownWithTheChangeThatSetIt() throws IOException {
    revise(1, "a1", "2");
    Deployment limited = deployment("a1", "2").with(draft -> draft.maxPositionValue = 7000);
    lane.add(new Entry.Change(Entry.Change.Action.REVISE, limited, 2, "risk"));
    Order order = order(lane.ticks(9), 0);
    log(ACCEPTED, order, 100);
    lane.settle();

    Explanation.Setting limits = explain(order, data, archive).limits();
    assertThat(limits.value()).contains("maxPosition=").endsWith(" maxPositionValue=7000");
    assertThat(limits.set().change()).isEqualTo(2);
  }

  @Test
  void answersAboutAnOrderWithTheMostOfTheLargestReportsFitInAMessage() throws IOException {
    Order order = order(lane.ticks(9), 0);
    log(ACCEPTED, order, 100);
    Report restated = report(Report.Type.RESTATED, order);
    String longest = "x".repeat(Report.MAX_BYTES);
    restated.details = new Report.Details("E1", "", "", "", "", "", longest, longest);
    for (int i = 0; i < 1.2 * Link.MAX_FRAME_BYTES / Report.MAX_BYTES; i++) {
      lane.report(restated);
    }
    lane.settle();

    Trail trail = new StoredTrail(List.of(data, archive), ScriptedLane.CLUSTER, 0);
    Trail.Facts facts = trail.about(0, order.id);
    Trail.Query all = new Trail.Query(1, new int[0], 0, Long.MAX_VALUE, -1, false);
    for (TrailMessage answer : List.of(new TrailMessage.Found(facts), trail.part(all))) {
      assertThat(TrailMessage.CODEC.toBytes(answer).length)
          .isBetween(Report.MAX_BYTES, Link.MAX_FRAME_BYTES);
    }
    assertThat(facts.cut()).isTrue();
  }

  private void revise(int number, String jar, String lot) {
    lane.add(new Entry.Change(Entry.Change.Action.REVISE, deployment(jar, lot), number, "lee"));
  }
}
