# EM10: a slow clock voided every lease

Found by a review. A worker whose monotonic clock ran 10% slow, as the fault model allows, had no lease at any of 20 looks in a quiet market.

**Cause.** `VenueClock` took any 2 ms by which another clock had got ahead for a clock that had stood still, however long the interval.

**Fix.** The tolerance grows by a ninth of the interval.

**Test.** `SlowClockTest`, which failed before on all three seeds. `StandingClockTest` still passes.

**Cost.** A stop that is shorter than that goes unnoticed. The lease keeps a tenth back for it.
