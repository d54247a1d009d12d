package dev.twinlane.feed;

/** What lanes have been served on: that the tape will get no further tick from before a time. */
final class Presumption {
  /** The day that begins with a gap if it is refuted. */
  final int day;

  private final Tape tape;
  private final long timeNs;
  private final long place;
  private boolean refuted;

  Presumption(Tape tape, long timeNs, int day) {
    this.tape = tape;
    this.timeNs = timeNs;
    this.day = day;
    place = tape.added();
  }

  /** Call it in each round, since the tape forgets. Its times never go back, so one tick tells. */
  boolean isRefuted() {
    refuted |= tape.isBefore(place, timeNs);
    return refuted;
  }
}
