# TIGHT: quotes outlast a tight age limit (open)

**Found by** a model reading the core.

**Seen.** In the simulator, a strategy with an age limit of 100 ms fell slowly behind. Its orders expired for over a second, and its quotes were not pulled (I6).

**Cause.** `ReplicaSlot.isTooLate` also asks for a lag of 0.5 s, because log time can stand that long when the feed is lost.

**Fix.** None was tried. A lag beyond the age limit that lasts 0.75 s cannot be such a standstill, so that could pull the quotes too.

**Test.** `LateStrategyTest.itsQuotesArePulledWithinASecondUnderATightAgeLimitToo`, which is marked.
