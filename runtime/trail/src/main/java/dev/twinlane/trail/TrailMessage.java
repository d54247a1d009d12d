package dev.twinlane.trail;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Tag;
import java.io.IOException;
import org.agrona.concurrent.UnsafeBuffer;

/** The calls of a {@link Trail} over a link to a log node, and their answers. */
public sealed interface TrailMessage {
  String SERVICE = "trail";
  String TAIL_SERVICE = "tail";

  Codec<TrailMessage> CODEC = Codec.of(TrailMessage.class);

  /** Answered by {@link Found}. */
  @Tag(1)
  record About(int strategy, long id) implements TrailMessage {}

  @Tag(2)
  record Found(Trail.Facts facts) implements TrailMessage {}

  /** Answered by {@link Part}. */
  @Tag(3)
  record Read(Trail.Query query) implements TrailMessage {}

  /** One step's records, each behind its time. */
  @Tag(4)
  record Part(Trail.Step step, byte[] records) implements TrailMessage {
    public void replay(Trail.Visitor visitor) throws IOException {
      StoredTrail.replay(new UnsafeBuffer(records), records.length, visitor);
    }
  }

  @Tag(5)
  record Failed(String reason) implements TrailMessage {}

  /** Asks the {@link TailService} for what is committed from a position on, or with 0 from now. */
  @Tag(6)
  record Follow(long position) implements TrailMessage {}

  /**
   * The log records of the reports and audited entries from {@code first} to before {@code next}.
   * It starts at the log's end if the live log does not hold what was asked for.
   */
  @Tag(7)
  record Tail(long first, long next, long committed, byte[] records) implements TrailMessage {}
}
