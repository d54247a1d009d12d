# K417: a feed that fell behind never counted as silent

**Found by** a model writing the watch of the feed.

**Seen.** With a feed at a quarter of its pace, log time fell seconds behind, timers fired late, and no strategy was told.

**Cause.** Only a standstill of 0.5 s counted. An ITCH handler also moved time with the venue's clock, however late its messages were.

**Fix.** `FeedWatch` sums how far the feed has fallen behind, and 0.5 s of that is a silence too. A handler's time follows its messages once two packets in a row are late.

**Test.** `SequencerTest.aFeedThatKeepsFallingBehindIsSilentAndTimeGoesOn`, `FeedWatchTest`, `feed.SessionsTest.timeFallsBehindWithAFeedThatDoes`.

**Cost.** In a lane that falls 0.5 s behind its feed, opening orders are denied. They used to be saved, and expired at the usual age limit.

**The first form** moved 16 emitters in `PeakScriptsTest`. Log time no longer lagged in a peak, so a worker's stall passed for an ordinary one. While ticks trail log time, a silent holder is now waited for 0.5 s, unless its site is lost.
