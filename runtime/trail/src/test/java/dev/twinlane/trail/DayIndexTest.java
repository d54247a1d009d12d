package dev.twinlane.trail;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.wire.Entry;
import java.util.List;
import org.junit.jupiter.api.Test;

class DayIndexTest {
  private static final String ALL = Entry.Halt.ALL;

  private final DayIndex index = new DayIndex();

  @Test
  void aHaltThatWasEndedByItsIdStandsOverNoLaterOrder() {
    add(10, halt(1, "a", "single"));
    add(20, halt(2, ALL, "everything"));
    add(30, new Entry.EndHalts(ALL, List.of(2L), "dee"));

    assertThat(idAt("later", 40)).isZero();
    assertThat(idAt("a", 40)).isEqualTo(1);
    assertThat(idAt("a", 25)).isEqualTo(2);
    assertThat(idAt("a", 5)).isEqualTo(2);
  }

  @Test
  void anEndingForOneStrategyLeavesTheOthers() {
    add(10, halt(1, ALL, "everything"));
    add(20, new Entry.EndHalts("a", List.of(1L), "dee"));

    assertThat(idAt("a", 30)).isZero();
    assertThat(idAt("b", 30)).isEqualTo(1);
  }

  @Test
  void aHaltThatWasGivenTwiceEndsWithTheSecond() {
    add(10, halt(1, ALL, "everything"));
    add(20, halt(2, ALL, "everything"));
    add(30, new Entry.EndHalts(ALL, List.of(2L), "dee"));

    assertThat(idAt("later", 40)).isZero();
  }

  private void add(long position, Entry entry) {
    if (DayIndex.takes(entry)) {
      index.add(position, 0, entry);
    }
  }

  /** Returns the ID of the halt that stood from a position on, or 0. */
  private long idAt(String strategy, long position) {
    DayIndex.Halt halt = index.haltBetween(strategy, position, 100);
    return halt == null ? 0 : halt.order().id();
  }

  private static Entry.Halt halt(long id, String strategy, String reason) {
    return new Entry.Halt(id, strategy, false, "dee", reason);
  }
}
