# TIGHT: quotes outlasted a tight age limit

**Found by** a model reading the core.

**Seen.** In the simulator, a strategy with an age limit of 100 ms fell slowly behind. Its orders expired for over a second, and its quotes were not pulled (I6).

**Cause.** `ReplicaSlot.isTooLate` also asked for a lag of 0.5 s, because log time can stand that long when the feed is lost.

**Fix.** A lag under 0.5 s counts as far as the replica trails the log that its worker has read, less 10 ms. No standstill of the log can cause that.
Pulling after 0.75 s of any lag beyond the limit would be wrong, by reading: in a quiet market, log time lags a tight limit by itself.

**Test.** `LateStrategyTest.itsQuotesArePulledWithinASecondUnderATightAgeLimitToo`.

**A test that it upset.** `TrailRoomScriptsTest` took the first 5 s with no order for the final pause on full disks. The fix changed that seed's course, and ticks came again after such a gap. With the fix switched off, two of three seeds also had gaps of 6 to 44 s before their last tick, since each dropped segment frees a little room. The test now waits for 60 s with no order.

**Left.** If the log itself stays between the age limit and 0.5 s late, orders expire and quotes stay. A worker cannot tell that from a feed that has just been lost.
