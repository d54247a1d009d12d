package dev.twinlane.server;

import dev.twinlane.feed.FeedSettings;
import dev.twinlane.wire.NamedFeed;
import org.jspecify.annotations.Nullable;

/** Where the handlers of a {@link NamedFeed} get their data. */
public record FeedOrigin(@Nullable FeedSettings itch) {}
