package dev.twinlane.trail;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Tag;
import dev.twinlane.log.store.Span;
import dev.twinlane.trail.TrailFileName.Kind;
import java.util.List;

/** What a {@link TrailMirror} and the other site's {@link MirrorServer} say to each other. */
sealed interface MirrorMessage {
  Codec<MirrorMessage> CODEC = Codec.of(MirrorMessage.class);

  /** Answered by {@link Gaps}, unless the site does not know them yet. */
  @Tag(16)
  record GetGaps() implements MirrorMessage {}

  /** What a site can supply neither from volumes nor from its log. */
  @Tag(17)
  record Gaps(List<Span> trail, List<Span> causes) implements MirrorMessage {
    static final Gaps NONE = new Gaps(List.of(), List.of());

    Positions of(Kind kind) {
      return Positions.of((kind == Kind.TRAIL ? trail : causes).stream());
    }
  }

  /**
   * Asks for a {@link Piece}. A link has one such request at a time.
   *
   * @param offset 0 for the volume that holds the span's first position, or else where to go on in
   *     the one last chosen
   */
  @Tag(18)
  record Get(Kind kind, Span span, long offset) implements MirrorMessage {}

  /** Asks which positions caused an intent. The sender is too full to store the log that tells. */
  @Tag(20)
  record GetCauses(Span span) implements MirrorMessage {}

  /** All the causes in a span, which is the start of the one that was asked for. */
  @Tag(21)
  record Causes(Span span, List<Long> positions) implements MirrorMessage {}

  /** Part of a volume. The name is empty if there is none to give. */
  @Tag(19)
  record Piece(String name, long totalBytes, byte[] bytes) implements MirrorMessage {
    static final Piece NONE = new Piece("", 0, new byte[0]);
  }
}
