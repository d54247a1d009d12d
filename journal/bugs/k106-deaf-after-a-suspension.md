# A gateway that heard nobody on waking wrote old orders

**Found by** a model reading the design.

**How it showed.** It was not run on real processes.

**Cause.** Its doubt ended after 100 ms, whether or not it had heard the time.

**Fix.** The 100 ms start when it hears the venue or the other site. The case in which the wall clock stands still too
is open. Nothing on the machine shows that, and it can strike between any check and the write.

**Test.** `SuspensionTest.aHolderThatHearsNobodyOnWakingWritesNoOldOrder`. `norDoesOneWhoseWallClockStoodStillToo` is
marked as failing.

**Cost.** With one site left, orders wait after a jump until the venue's next message, and 100 ms more.
