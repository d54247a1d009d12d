# TIGHT: quotes outlast a tight age limit (open)

**Found by** a model reading the core.

**Seen.** In the simulator, a strategy with an age limit of 100 ms fell slowly behind. Its orders expired for over a second, and its quotes were not pulled (I6).

**Cause.** `ReplicaSlot.isTooLate` also asks for a lag of 0.5 s, because log time can stand that long when the feed is lost.

**Fix.** Not in the product yet. A lag under 0.5 s can count as far as the replica trails `Replay.restingTimeNs`, less 10 ms, which no standstill can cause. With that, the marked test and
the rest of `LateStrategyTest` passed. It changes every story with an age limit of 300 ms, and there was no time left to run those.
Pulling after 0.75 s of any lag beyond the limit would be wrong, by reading: in a quiet market, log time lags a tight limit by itself.

**Test.** `LateStrategyTest.itsQuotesArePulledWithinASecondUnderATightAgeLimitToo`, which is marked.
