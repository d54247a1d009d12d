# CL1: a replay repeated the day's ticks

**Found by** a model testing the connectors. Both log nodes restarted, the ITCH lines came back a little later, and strategies heard hundreds of old ticks again.

**Cause.** A lane that stays ahead of a handler for 0.5 s counts as stranded, and the numbers leap past it. That half second was measured in the messages' time, which a replay runs through in milliseconds. A site whose lines were merely late would have done the same.

**Fix.** The half second counts from the venue's time at which the lane was seen ahead, and ends only when the feed has provably come that far with nothing missing. It costs nothing.

**Test.** `feed.SessionsTest.aReplayThatIsFasterThanTheFailureTimeoutRepeatsNothing`. Its first form, with 300 trades, passed without the fix, because one round of requests fetched them all.
