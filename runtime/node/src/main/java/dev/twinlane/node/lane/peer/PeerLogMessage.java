package dev.twinlane.node.lane.peer;

import dev.twinlane.io.Codec;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Tag;
import dev.twinlane.log.Batch;
import dev.twinlane.log.store.Span;
import dev.twinlane.wire.Records;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** What a {@link PeerLog} and the other site's {@link PeerLogServer} say to each other. */
sealed interface PeerLogMessage {
  Codec<PeerLogMessage> CODEC = Codec.of(PeerLogMessage.class);

  /**
   * Asks for an {@link Extent}.
   *
   * @param crowdedBelow the position below which the asker has no room for the log, or 0
   */
  @Tag(16)
  record GetExtent(long crowdedBelow) implements PeerLogMessage {}

  /**
   * The committed log that a site has.
   *
   * @param earlier what it has before a gap
   */
  @Tag(17)
  record Extent(List<Span> earlier, long oldest, long last) implements PeerLogMessage {}

  /** Asks for the next batches of a numbered reader. A link has one such request at a time. */
  @Tag(18)
  record Read(int reader, long from) implements PeerLogMessage {}

  /** Answers a {@link Read}. It is empty if the log has been lost there too. */
  @Tag(19)
  record Batches(List<Copy> batches) implements PeerLogMessage {}

  /** The reader will ask no more. */
  @Tag(20)
  record Close(int reader) implements PeerLogMessage {}

  /** One committed batch. */
  record Copy(long firstPosition, long lastPosition, byte[] payload) implements Batch {
    static Copy of(Batch batch) {
      byte[] payload = new byte[batch.length()];
      batch.buffer().getBytes(batch.offset(), payload);
      return new Copy(batch.firstPosition(), batch.lastPosition(), payload);
    }

    /** Throws {@link MalformedException} unless it holds a position, in whole records. */
    void check(long position) {
      MalformedException.check(
          firstPosition <= position && position <= lastPosition, "a batch is out of place");
      DirectBuffer records = buffer();
      for (int record = 0; record < payload.length; record += Records.length(records, record)) {
        MalformedException.check(
            Records.fits(records, record, payload.length), "a record does not fit its batch");
      }
    }

    @Override
    public DirectBuffer buffer() {
      return new UnsafeBuffer(payload);
    }

    @Override
    public int offset() {
      return 0;
    }

    @Override
    public int length() {
      return payload.length;
    }
  }
}
