# A standby that was behind took over late (K403, K416, open)

**Found by** the promise check, and by a benchmark's cold start.

**Seen.** North was paused just after South's worker had restarted, and the last strategies were granted 2.1 s later. After a cold start into a peak, standbys were seconds behind too.

**Cause.** The standby still had log to replay.

**Why no fix removes it.** The next order follows from the strategy's state after every earlier tick, and only its own code can compute that. When the emitter dies before its twin has caught up, no machine has that state.
Until the replay ends, the twin could only send orders from old ticks, which P7 forbids, or skip ticks, which I1 forbids unless the strategy has agreed. More frequent snapshots or quicker replay shorten the wait, and do not end it.
Neither was tried. The status does not call the standby ready meanwhile.

**Test.** `LateTakeoverTest` has both as expected to fail. It shows the wait for replay, which may not be the whole cause of the real run.
