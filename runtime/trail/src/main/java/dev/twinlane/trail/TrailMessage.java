package dev.twinlane.trail;

import dev.twinlane.io.Codec;
import java.io.IOException;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** The calls of a {@link Trail} over a link to a log node, and their answers. */
public sealed interface TrailMessage {
  String SERVICE = "trail";

  Codec<TrailMessage> CODEC =
      new Codec<>(
          TrailMessage.class,
          1,
          List.of(About.class, Found.class, Read.class, Part.class, Failed.class));

  /** Answered by {@link Found}. */
  record About(int strategy, long id) implements TrailMessage {}

  record Found(Trail.Facts facts) implements TrailMessage {}

  /** Answered by {@link Part}. */
  record Read(Trail.Query query) implements TrailMessage {}

  /** One step's records, each behind its time. */
  record Part(Trail.Step step, byte[] records) implements TrailMessage {
    public void replay(Trail.Visitor visitor) throws IOException {
      StoredTrail.replay(new UnsafeBuffer(records), records.length, visitor);
    }
  }

  record Failed(String reason) implements TrailMessage {}
}
