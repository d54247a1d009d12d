package dev.twinlane.log;

import dev.twinlane.io.Codec;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Tag;
import dev.twinlane.log.frame.Frames;
import dev.twinlane.log.store.BatchView;
import dev.twinlane.log.store.TermEnds;

/** The rare messages between members. The frequent ones are in {@link Frames}. */
public sealed interface PeerMessage {
  /** The version of all that members say to each other. */
  int VERSION = 2;

  Codec<PeerMessage> CODEC = Codec.of(PeerMessage.class);

  /** Opens a session. The incarnation is drawn anew in each life of the sender. */
  @Tag(16)
  record Hello(int version, int clusterId, int lane, long incarnation) implements PeerMessage {}

  /** Shows that the dialer lived to see the other side's {@link Hello}. */
  @Tag(17)
  record Confirm(long incarnation) implements PeerMessage {}

  /** Asks for the log from a position on. */
  @Tag(18)
  record Pull(long id, long from) implements PeerMessage {}

  /**
   * Asks for committed batches to write over damage, or from position 0 for the summary. It names a
   * committed entry, since the other member may hold those batches without knowing that they are.
   */
  @Tag(19)
  record Mend(long from, long last, long commit, long commitTerm) implements PeerMessage {}

  /**
   * Stands in for the log up to {@code base}, which the sender has trimmed.
   *
   * @param floor the sender's, after which the witness should still have the log
   */
  @Tag(20)
  record Summary(long base, long baseTerm, long keepFrom, long floor, byte[] bytes, TermEnds ends)
      implements PeerMessage {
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

  /**
   * The {@link Generations} that the sender knows. It comes before a link's first heartbeat.
   *
   * @param durable whether the sender's disk has them too
   */
  @Tag(22)
  record Lineage(Generations.Counts counts, boolean durable) implements PeerMessage {
    static final Lineage NONE = new Lineage(Generations.Counts.NONE, false);
  }

  /**
   * How much of a lane's log the witness can hold. See {@link WitnessShare}.
   *
   * @param mostBytes if nothing else were on its disk
   */
  @Tag(23)
  record Share(long mostBytes, long presentBytes) implements PeerMessage {
    /** Twice what any leader leaves uncommitted. It holds until the witness has said less. */
    static final Share AMPLE = new Share(32 << 20, 32 << 20);
  }

  /** Part of an encoded message of {@code total} bytes. See {@link MessagePieces}. */
  @Tag(21)
  record Piece(int total, int offset, byte[] bytes) implements PeerMessage {}
}
