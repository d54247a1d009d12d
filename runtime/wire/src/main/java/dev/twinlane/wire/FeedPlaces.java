package dev.twinlane.wire;

import static dev.twinlane.wire.Handling.Origin.LEADER;

import dev.twinlane.io.Since;
import dev.twinlane.io.Tag;
import java.util.List;

/**
 * Says where the lane stands in each {@link NamedFeed}. Their ticks and gaps then move that on.
 *
 * @param layout a hash of the feeds' names and symbols. Under another, only their keys say whose
 *     the places are
 */
@Tag(119)
@Handling(from = LEADER, replicas = Handling.Replicas.NONE, laneState = true, audited = false)
public record FeedPlaces(int layout, List<Place> places) implements Entry {
  public static final FeedPlaces NONE = new FeedPlaces(0, List.of());

  /**
   * The place in one feed.
   *
   * @param numbering the {@link StreamMessage.Source} that {@code next} belongs to, {@link #ANY} or
   *     {@link #LOST}
   * @param next the first item that the log does not account for
   * @param lastTickNs the time of the feed's last tick in the log
   * @param key its {@link NamedFeed#key}, or 0 before {@link NamedFeed#TOLD_SINCE}
   */
  public record Place(long numbering, long next, long lastTickNs, @Since(9) long key) {
    /** The lane is at the start of a day, which is the same in every numbering. */
    public static final long ANY = 0;

    /** Strategies have been told of a gap, and the lane has yet to get the present quotes. */
    public static final long LOST = -1;

    public boolean isLost() {
      return numbering == LOST;
    }
  }
}
