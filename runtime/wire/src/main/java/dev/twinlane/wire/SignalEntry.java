package dev.twinlane.wire;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Tag;
import java.util.Map;

/**
 * What publishers tell strategies. A batch is its {@link Signal}s and then one {@link Published}.
 */
public sealed interface SignalEntry extends Entry {

  int MAX_KEY_CHARS = 64;
  int MAX_VALUE_CHARS = 1024;
  int MAX_BATCH_SIGNALS = 1000;

  /** The most that a batch takes in the log, where it is committed whole. */
  int MAX_BATCH_BYTES = 256 << 10;

  /**
   * One signal. The audit trail keeps it if it caused an intent, as it does a tick.
   *
   * @param number counts the strategy's signals from 1
   */
  @Tag(105)
  @Handling(
      from = Handling.Origin.LEADER,
      replicas = Handling.Replicas.ONE,
      laneState = false,
      audited = false)
  record Signal(
      int strategy,
      long number,
      String publisher,
      String source,
      long sequence,
      Map<String, String> values)
      implements SignalEntry, Entry.Addressed {}

  /**
   * Ends a batch, so that no copy of it is logged again.
   *
   * @param digest tells a repeat from other signals under the same sequence
   * @param through the number of its last signal
   * @param latest the start of that signal's values, for people
   */
  @Tag(106)
  @Handling(
      from = Handling.Origin.LEADER,
      replicas = Handling.Replicas.NONE,
      laneState = true,
      audited = false)
  record Published(
      int strategy,
      String publisher,
      String source,
      long sequence,
      long digest,
      long through,
      long timeNs,
      String latest)
      implements SignalEntry {
    public Published forStrategy(int other) {
      return new Published(other, publisher, source, sequence, digest, through, timeNs, latest);
    }
  }

  /** Throws {@link BadInputException} unless a signal can have these values. */
  static void check(Map<String, String> values, String where) {
    if (values.isEmpty()) {
      throw new BadInputException(where + " has no values");
    }
    values.forEach(
        (key, value) -> {
          if (!isName(key)) {
            throw new BadInputException(
                where + ": a key has 1 to " + MAX_KEY_CHARS + " printable characters");
          } else if (value == null) {
            throw new BadInputException(
                where + ": " + key + " is null; give a value or leave it out");
          } else if (value.length() > MAX_VALUE_CHARS) {
            throw new BadInputException(
                where + ": " + key + " has over " + MAX_VALUE_CHARS + " characters");
          }
        });
  }

  /** Returns whether a text can be a key or a source. */
  static boolean isName(String text) {
    return !text.isBlank()
        && text.length() <= MAX_KEY_CHARS
        && text.chars().noneMatch(Character::isISOControl);
  }
}
