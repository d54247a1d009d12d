package dev.twinlane.server;

import org.jspecify.annotations.Nullable;
import dev.twinlane.feed.FeedSettings;
import dev.twinlane.wire.NamedFeed;
/** Where the handlers of a {@link NamedFeed} get their data. */
public record FeedOrigin(@Nullable FeedSettings itch) {}
