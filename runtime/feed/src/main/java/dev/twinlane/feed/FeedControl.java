package dev.twinlane.feed;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Names;
import dev.twinlane.io.Since;
import dev.twinlane.io.Tag;
import java.util.List;

/** What an operator's tools ask of a feed handler. */
public sealed interface FeedControl {
  String SERVICE = "feed-control";
  Codec<FeedControl> CODEC = Codec.of(FeedControl.class);

  @Tag(1)
  record GetStatus() implements FeedControl {}

  /**
   * One handler's view. Counts are since its process started.
   *
   * @param serving whether its site's lanes hear it
   * @param missing how many messages it knows of and has not yet applied
   * @param behind whether it has lacked one for longer than a repair takes
   * @param wholeBooks whether the books have had every message of the session
   * @param strayPackets those that were malformed or of another session
   * @param timeErrorNs how far its messages' times are ahead of the venue's clock, or 0 if they are
   *     credible
   * @param feed the name of a named feed, or empty
   */
  @Tag(2)
  record Status(
      String session,
      boolean marketOpen,
      boolean serving,
      long nextMessage,
      long missing,
      boolean behind,
      boolean wholeBooks,
      long requests,
      long lostMessages,
      long malformedMessages,
      long strayPackets,
      long timeErrorNs,
      List<Line> lines,
      @Since(8) String feed)
      implements FeedControl {
    /** Returns what operators call the handler at an endpoint. */
    public String label(String endpoint) {
      return Names.nodeOf(endpoint) + (feed.isEmpty() ? "" : " " + feed);
    }
  }

  /** {@code problem} says why its socket is not open, or is empty. */
  record Line(String address, boolean heard, long packets, String problem) {}

  /** Returns a session's name as it may be shown. */
  static String printable(String session) {
    return session.strip().replaceAll("[^ -~]", "?");
  }
}
