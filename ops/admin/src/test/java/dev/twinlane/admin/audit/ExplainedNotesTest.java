package dev.twinlane.admin.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What {@code explain} says of halts, and of intents that the exchange did not take. */
class ExplainedNotesTest extends AuditFixture {
  private static final String ALL = Entry.Halt.ALL;

  @Test
  void aHaltThatWasEndedByItsIdStandsOverNoLaterOrder() throws IOException {
    lane.add(halt(1, NAME, "single"));
    lane.add(halt(2, ALL, "everything"));
    assertThat(notes()).contains("everything");

    lane.add(new Entry.EndHalts(ALL, List.of(2L), "dee"));
    assertThat(notes()).contains("single");

    lane.add(new Entry.EndHalts(ALL, List.of(1L), "dee"));
    assertThat(notes()).doesNotContain("halt");
  }

  @Test
  void anEndingForAnotherStrategyLeavesTheHalt() throws IOException {
    lane.add(halt(1, ALL, "everything"));
    lane.add(new Entry.Lift("other", Long.MAX_VALUE, "dee"));
    lane.add(new Entry.EndHalts("other", List.of(1L), "dee"));

    assertThat(notes()).contains("everything");
  }

  @Test
  void aHaltThatWasGivenTwiceEndsWithTheSecond() throws IOException {
    lane.add(halt(1, NAME, "single"));
    lane.add(halt(2, ALL, "everything"));
    lane.add(halt(3, ALL, "everything"));
    lane.add(new Entry.EndHalts(ALL, List.of(3L), "dee"));

    assertThat(notes()).contains("single");
  }

  @Test
  void haltsThatStandAsOneEndAsOne() throws IOException {
    for (long id = 1; id <= 12; id++) {
      lane.add(halt(id, ALL, "reason " + id));
    }
    lane.add(new Entry.EndHalts(ALL, List.of(~5L, 6L, 7L, 8L, 9L, 10L, 11L, 12L), "dee"));
    assertThat(notes()).doesNotContain("halt");

    // Its own ID ends no halt that stands as one with others.
    for (long id = 21; id <= 30; id++) {
      lane.add(halt(id, ALL, "reason " + id));
    }
    lane.add(new Entry.EndHalts(ALL, LongStream.rangeClosed(21, 30).boxed().toList(), "dee"));
    assertThat(notes()).contains("reason 23");
  }

  @Test
  void anOrderThatCameTooLateIsNotCalledUnsent() throws IOException {
    assertThat(notesOfCancelled(Report.Unsent.REFUSED_AS_LATE))
        .contains("It was sent by its worker", "the gateway did not pass it on");
    assertThat(notesOfCancelled(Report.Unsent.HALTED)).contains("not sent: a halt");
    assertThat(notesOfCancelled(Report.Unsent.UNKNOWN)).doesNotContain("sent");
  }

  private String notesOfCancelled(Report.Unsent reason) throws IOException {
    Order order = order(lane.ticks(1), 0);
    Report cancellation = report(Report.Type.CANCELLED_UNSENT, order);
    cancellation.setUnsent(reason);
    lane.report(cancellation);
    return notesOf(order);
  }

  /** Returns the notes on an order that is made now. */
  private String notes() throws IOException {
    Order order = order(lane.ticks(1), 0);
    log(Report.Type.REJECTED, order, 0);
    return notesOf(order);
  }

  private String notesOf(Order order) throws IOException {
    lane.settle();
    return String.join("\n", explain(order, data, archive).notes());
  }

  private static Entry.Halt halt(long id, String strategy, String reason) {
    return new Entry.Halt(id, strategy, false, "dee", reason);
  }
}
