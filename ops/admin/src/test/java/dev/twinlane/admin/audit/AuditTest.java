package dev.twinlane.admin.audit;

import static dev.twinlane.io.Site.SOUTH;
import static dev.twinlane.wire.Report.Type.ACCEPTED;
import static dev.twinlane.wire.Report.Type.CANCELLED_UNSENT;
import static dev.twinlane.wire.Report.Type.REJECTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.twinlane.api.Reason;
import dev.twinlane.fakes.World;
import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.VenueSymbols;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What {@code explain} and {@code export} say. */
class AuditTest extends AuditFixture {
  @Test
  void anOrderFilledLongAfterwardsIsExplainedTheSameOnceItsSegmentsHaveExpired()
      throws IOException {
    lane.add(new Entry.Change(Entry.Change.Action.REVISE, deployment("a1", "2"), 1, "lee"));
    Order order = order(lane.ticks(9) + 4, 0);
    long firstEpoch = epoch;
    log(ACCEPTED, order, 100);
    lane.add(new Entry.Change(Entry.Change.Action.REVISE, deployment("b2", "3"), 2, "pat"));
    trade(150);
    epoch = grant(SOUTH);
    fill(order, 30, 100_000, 70);
    Order cancel = order(lane.ticks(1), 0);
    cancel.kind = Order.Kind.CANCEL;
    cancel.rootId = order.id;
    fill(order, 10, 140_000, 60);
    log(ACCEPTED, cancel, 0);
    lane.fill(2);
    lane.settle();

    Explanation story = explain(order, data, archive);
    assertThat(story.outcome()).isEqualTo("accepted");
    assertThat(story.cause().entry()).containsEntry("type", "tick").containsEntry("size", 5L);
    assertThat(story.cause().time()).isEqualTo("2031-03-14T00:00:00.000000000Z");
    assertThat(story.emitter()).extracting("epoch", "site").containsExactly(firstEpoch, "north");
    assertThat(story.code()).extracting("jar", "set.position").containsExactly("a1", deployedAt);
    assertThat(story.parameters())
        .extracting("name", "value", "set.by")
        .containsExactlyInAnyOrder(tuple("lot", "2", "lee"), tuple("width", "9", "kim"));
    assertThat(story.order().state()).isEqualTo("cancelled");
    assertThat(story.order().filledQuantity()).isEqualTo(40);
    assertThat(story.order().averagePrice()).isEqualByComparingTo("11");
    assertThat(story.order().events())
        .extracting("event", "kind", "site")
        .containsExactly(
            tuple("accepted", "new", "north"),
            tuple("fill", "new", "south"),
            tuple("fill", "new", "south"),
            tuple("accepted", "cancel", "south"));
    assertThat(story.notes()).isEmpty();
    assertThat(explain(cancel, data).order()).isEqualTo(story.order());
    assertThat(explain(cancel, data).code().set().by()).isEqualTo("pat");
    assertThat(explain(order, data)).as("with no trail at all").isEqualTo(story);
    assertThat(explain(order, archive).notes()).singleElement().asString().contains("caused it");

    lane.trim();
    assertThat(explain(order, archive)).isEqualTo(story);
    lane.expire();
    assertThat(archive.list()).noneMatch(name -> name.endsWith(".archive1"));
    assertThat(explain(order, archive)).isEqualTo(story);
  }

  @Test
  void aCancellationCountsOnceWithItsLegsAndNotAfterALaterGrant() throws IOException {
    Order first = order(lane.ticks(1), 0);
    Order leg = order(OrderIds.position(first.id), 1);
    leg.linked = true;
    Order overruled = order(lane.ticks(1), 0);
    lane.report(report(CANCELLED_UNSENT, first), leg);
    lane.report(report(CANCELLED_UNSENT, first), leg);
    Report late = report(CANCELLED_UNSENT, overruled);
    epoch = grant(SOUTH);
    lane.report(late);
    lane.settle();
    assertThat(explain(overruled, archive).outcome()).isEqualTo("unknown");

    log(REJECTED, overruled, 0);
    lane.settle();
    assertThat(export(everything(), archive))
        .extracting(row -> row.get("order_id"), row -> row.get("outcome"), row -> row.get("site"))
        .containsExactly(
            tuple(id(first).text(), "cancelled-unsent", "north"),
            tuple(id(leg).text(), "cancelled-unsent", "north"),
            tuple(id(overruled).text(), "rejected", "south"));
    assertThat(explain(first, archive).order().events()).hasSize(1);
    assertThat(explain(leg, data).notes()).singleElement().asString().contains(id(first).text());
    assertThat(explain(overruled, archive).order().state()).isEqualTo("rejected");
  }

  @Test
  void aRecordThatEndsInLostHistoryIsExportedButNotAsWhole() throws IOException {
    trade(3);
    lane.settle();
    assertThat(audit(List.of(archive)).select(everything(), false).doubts()).isEmpty();
    lane.add(new Entry.HistoryLost("reports are missing"));
    lane.settle();

    assertThat(export(everything(), data, archive)).isNotEmpty();
    assertThat(audit(List.of(data, archive)).select(everything(), false).doubts())
        .singleElement()
        .asString()
        .contains("lane 0 is halted", "reports are missing");
  }

  @Test
  void aHaltIsMentionedOnlyIfItStoodDuringTheOrdersLife() throws IOException {
    Order held = order(lane.ticks(1), 0);
    held.maxAgeNs = World.SECOND_NS;
    lane.add(new Entry.Halt(1, "another", false, "pat", ""));
    long halt = lane.add(new Entry.Halt(2, Entry.Halt.ALL, false, "kim", "bad prices"));
    lane.report(report(CANCELLED_UNSENT, held));
    lane.add(new Entry.Lift(Entry.Halt.ALL, halt, "kim"));
    Order stale = order(lane.ticks(1), 0);
    stale.maxAgeNs = 1_000;
    lane.report(report(CANCELLED_UNSENT, stale));
    lane.settle();

    assertThat(explain(held, data).notes())
        .noneMatch(note -> note.contains("older"))
        .last()
        .asString()
        .endsWith("by kim: bad prices");
    assertThat(explain(stale, data).notes()).singleElement().asString().contains("older than");
  }

  @Test
  void aLaterOutcomeAtAnotherVenueRulesNoIntentOut() throws IOException {
    Deployment both = deployment("a1", "1").with(draft -> draft.subscribe(VenueSymbols.first(1)));
    lane.add(new Entry.Change(Entry.Change.Action.REVISE, both, 1, "lee"));
    long waiting = lane.ticks(2);
    log(ACCEPTED, order(waiting + 1, 0), 100);
    lane.settle();

    assertThat(explain(order(waiting, 0), data).outcome()).isEqualTo("unknown");
  }

  @Test
  void aPartThatFillsAfterTheEndLeavesAnOrderCancelled() throws IOException {
    Order order = order(lane.ticks(1), 0);
    log(ACCEPTED, order, 100);
    log(Report.Type.CANCELLED, order, 0);
    Report late = report(Report.Type.FILL, order);
    late.reason = Reason.AFTER_END;
    late.fillQuantity = 30;
    late.fillPrice = order.price;
    lane.report(late);
    lane.settle();

    assertThat(explain(order, data).order())
        .extracting("state", "filledQuantity")
        .containsExactly("cancelled-by-exchange", 30L);
  }

  @Test
  void anIdWithNoOutcomeIsRefusedOnlyWhereTheLogRulesItOut() throws IOException {
    long passedOver = lane.ticks(2);
    log(ACCEPTED, order(passedOver + 1, 0), 100);
    long checkpoint = lane.add(new Entry.Checkpoint());
    long pending = lane.ticks(1);
    lane.settle();

    assertThat(explain(order(pending, 0), data).outcome()).isEqualTo("unknown");
    refused(id(order(passedOver, 0)), "has taken later intents");
    refused(id(order(checkpoint, 0)), "is not one that");
    refused(id(order(pending + 1000, 0)), "the record ends at position");
    refused(new OrderIds.Parts(7, 0, 5, OrderIds.of(pending, 0)), "had no strategy 5");
    refused(new OrderIds.Parts(7, 1, 0, OrderIds.of(pending, 0)), "of lane 1");
    refused(new OrderIds.Parts(8, 0, 0, OrderIds.of(pending, 0)), "another cluster");
  }

  @Test
  void recentOutcomesIncludeThoseOfOldCauses() throws IOException {
    trade(3);
    Order late = order(lane.ticks(1), 0);
    lane.timeNs += DAY_NS;
    log(ACCEPTED, late, 100);
    lane.settle();

    Filter since = Filter.parse("orders", "", "", "", "2031-03-14T12:00Z", "");
    assertThat(ids(since, archive)).isEmpty();
    assertThat(ids(everything().since("2031-03-14T12:00Z"), archive))
        .containsExactly(id(late).text());
  }

  @Test
  void anExportKeepsNamesAsTextAndObeysItsFilters() throws IOException {
    lane.add(new Entry.Session(Sequences.first(1), lane.timeNs, true));
    List<String> before = trade(600);
    lane.timeNs += DAY_NS;
    lane.add(new Entry.Session(Sequences.first(2), lane.timeNs, true));
    List<String> after = trade(5);
    lane.settle();

    assertThat(export(everything(), archive))
        .allMatch(row -> row.get("strategy").equals("'" + NAME));
    assertThat(ids(Filter.parse("orders", NAME, "", "2031-03-14", "", ""), archive))
        .isEqualTo(before);
    assertThat(ids(Filter.parse("orders", "", "", "", "2031-03-14T20:00-04:00", ""), archive))
        .isEqualTo(after);
    assertThat(ids(Filter.parse("orders", "", "", "", "", "2031-03-15T00:00Z"), archive))
        .isEqualTo(before);
    assertThat(ids(Filter.parse("orders", "", "", "1", "", ""), archive)).isEqualTo(before);
    assertThat(export(Filter.parse("orders", "", "", "2", "", ""), archive))
        .hasSameSizeAs(after)
        .allMatch(row -> row.get("day").equals("2"));
    assertThat(ids(Filter.parse("orders", "", "", "3", "", ""), archive)).isEmpty();
    assertThat(ids(Filter.parse("orders", "", "rejected", "", "", ""), archive)).isEmpty();
    assertThat(ids(Filter.parse("fills", "", "", "2031-03-15", "", ""), archive)).isEqualTo(after);
    assertThatThrownBy(() -> ids(Filter.parse("orders", "typo", "", "", "", ""), archive))
        .hasMessageContaining("no strategy named typo");
  }

  @ParameterizedTest
  @CsvSource({
    "trades,'','','','',fills and updates",
    "fills,accepted,'','','',no outcome",
    "orders,filled,'','','',cancelled-unsent",
    "orders,'',14/03/2031,'','',a date such as",
    "orders,'',9999-01-01,'','',the year",
    "orders,'','',2031-03-14T09:30,'',with its zone",
    "orders,'',2031-03-14,2031-03-15T00:00Z,'',no time between"
  })
  void aWrongFilterSaysWhy(
      String what, String outcome, String day, String from, String to, String cause) {
    assertThatThrownBy(() -> Filter.parse(what, "", outcome, day, from, to))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(cause);
  }
}
