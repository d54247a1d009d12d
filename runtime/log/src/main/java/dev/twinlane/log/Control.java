package dev.twinlane.log;

import dev.twinlane.io.Codec;
import dev.twinlane.io.MalformedException;
import java.util.List;

/** The rare messages between members. The frequent ones are in {@link Frames}. */
sealed interface Control {
  /** The version of all that members say to each other. */
  int VERSION = 1;

  Codec<Control> CODEC =
      new Codec<>(
          Control.class,
          Frames.FIRST_CONTROL,
          List.of(Hello.class, Confirm.class, Pull.class, Mend.class, Summary.class));

  /** Opens a session. The incarnation is drawn anew in each life of the sender. */
  record Hello(int version, int clusterId, int lane, long incarnation) implements Control {}

  /** Shows that the dialer lived to see the other side's {@link Hello}. */
  record Confirm(long incarnation) implements Control {}

  /** Asks for the log from a position on. */
  record Pull(long id, long from) implements Control {}

  /**
   * Asks for committed batches to write over damage, or from position 0 for the summary. It names a
   * committed entry, since the other member may hold those batches without knowing that they are.
   */
  record Mend(long from, long last, long commit, long commitTerm) implements Control {}

  /** Stands in for the log up to {@code base}, which the sender has trimmed. */
  record Summary(long base, long baseTerm, long keepFrom, byte[] bytes) implements Control {
    public Summary {
      MalformedException.check(
          base >= 0
              && base < keepFrom
              && keepFrom < BatchView.MAX_POSITION
              && baseTerm >= 0
              && baseTerm <= BatchView.MAX_TERM,
          "a summary's positions are impossible");
    }
  }
}
