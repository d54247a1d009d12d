# A gateway that heard nobody on waking wrote old orders

**Found by** a model reading the design.

**How it showed.** It was not run on real processes.

**Cause.** Its doubt ended after 100 ms, whether or not it had heard the time.

**Fix.** The 100 ms start when it hears the venue or the other site. A site that is alone counts its
own next commit, or a quiet venue would hold its orders for seconds after a mere jump. The case in which the wall clock stands still too
is open. Nothing on the machine shows that, and it can strike between any check and the write.

**Test.** `SuspensionTest.aHolderThatHearsNobodyOnWakingWritesNoOldOrder`. `norDoesOneWhoseWallClockStoodStillToo` is
marked as failing.

**Cost.** None.
