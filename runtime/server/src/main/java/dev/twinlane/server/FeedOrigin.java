package dev.twinlane.server;

import dev.twinlane.feed.FeedSettings;
import dev.twinlane.feed.own.OwnFeedSettings;
import dev.twinlane.wire.NamedFeed;
import org.jspecify.annotations.Nullable;

/** Where the handlers of a {@link NamedFeed} get their data. Only the part of its kind is there. */
public record FeedOrigin(@Nullable FeedSettings itch, @Nullable OwnFeedSettings own) {
  /** That of a venue's data logins, whose settings are the venue's. */
  public static final FeedOrigin VENUE = new FeedOrigin(null, null);

  public FeedOrigin(FeedSettings itch) {
    this(itch, null);
  }

  public FeedOrigin(OwnFeedSettings own) {
    this(null, own);
  }
}
