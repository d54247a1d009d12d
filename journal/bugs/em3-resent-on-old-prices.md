# EM3: an order resent from `onCancelledUnsent` counted as fresh

**How it showed.** While the feed caught up after an outage, a strategy that retried its expired orders traded on prices 9 s old, and on the next day. Found by a review.

**Cause.** The new order's age counted from the emitter's time of the cancellation.

**Fix.** From version 2 of the rules it counts from the last tick or clock entry that the replica has applied, kept in the new word `FEED_TIME_NS`.
Log time would not do, since a report of the present moves it while the feed is still behind.

**Test.** `RetryAcrossDaysTest`. Both cases failed before, and pass now.

**Cost.** One word of a replica's state. A strategy that always retries does so once a commit until its feed is level.
