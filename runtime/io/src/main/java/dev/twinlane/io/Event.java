package dev.twinlane.io;

/**
 * One line of a cluster's timeline, as an agent told it.
 *
 * @param timeMs on its node's wall clock
 */
public record Event(long timeMs, Kind kind, About about, String text) {
  /** What happened. */
  public enum Kind {
    START,
    /** A lane won or lost a leader, or is about to. */
    ELECTION,
    PAUSE,
    RECALL,
    GRANT,
    RESUME,
    ALARM
  }
}
