package dev.twinlane.feed.own;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ArrearsTest {
  private static final long MS = 1_000_000;
  private static final long START_NS = 100_000 * MS;
  private static final long END_NS = START_NS + 500 * MS;

  private final Arrears arrears = new Arrears();

  ArrearsTest() {
    arrears.look(START_NS - 500 * MS, START_NS, START_NS);
  }

  @Test
  void aWaitForASourceThatServesTheSitesInTurnsIsUsualForMinutes() {
    assertThat(arrears.look(START_NS - 500 * MS, START_NS, END_NS)).isEqualTo(500 * MS);
    assertThat(arrears.look(END_NS, START_NS, END_NS)).isZero();
    arrears.look(END_NS, START_NS, END_NS + 60_000 * MS);
    assertThat(arrears.usualNs()).isEqualTo(500 * MS);

    arrears.look(END_NS, START_NS, END_NS + 601_000 * MS);
    assertThat(arrears.usualNs()).isZero();
  }

  @Test
  void aStallInWhichTheTwinReadsOnIsNotUsual() {
    arrears.look(END_NS, END_NS, END_NS);
    assertThat(arrears.usualNs()).isZero();
  }
}
