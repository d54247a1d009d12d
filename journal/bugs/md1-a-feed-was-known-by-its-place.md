# Trades came twice after a feed was added

**Found by** a model testing market data, on real processes.

**Seen.** A feed was added above another in `cluster.toml`. Between the two log nodes' restarts, a strategy heard 969 trades for 485, and the status was `READY`. Appending a venue with data logins did the same.

**Cause.** A feed's number was its place in the file, and its handlers' endpoints followed from that. South's feed 1 read North's handler 1, which was another feed's. Nothing checked who answered, and a lane took any symbol from any feed.

**Fix.**

- `configure` leaves each feed the number of its handlers for life. A removal leaves a vacancy, which `cluster.json` holds as `vacantBefore`.
- A handler tells its feed's name to lanes and to its twin, and they ignore a stranger. That covers a number which is used again before a node has restarted.
- A lane takes a symbol only from the feed that its own settings give it to. That covers a symbol that moves between two feeds.
- From version 6, each place in the log bears a hash of its feed's name and symbols. A feed that has not changed goes on with no gap.

**Options.** The name check alone would have left the two sites unpaired until both had restarted, and with `one_connection` both would have logged on. A name in the service's own name would have parted them from a node of 0.6.0.

**Cost.** Eight bytes for each feed in each `FeedPlaces`. Release 0.6.0 cannot read settings with a vacancy, so feeds should not be removed during an upgrade. A renamed feed counts as a new one.

**Tests.** `VenueTableTest.aFeedKeepsItsEndpointsWhileOthersComeAndGo`, `SeveralFeedsTest.sitesThatNumberTheFeedsDifferentlyGiveEachTickOnce` and `aFeedKeepsItsPlaceInTheLogUnderAnotherNumber`, and `LaneShareTest`.
