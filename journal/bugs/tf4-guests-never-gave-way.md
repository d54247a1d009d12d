# TF4: guests never gave way

**Found by** a model testing the fix of K101, which caused it. North's log node was dead, and South's worker restarted once. North's workers then kept every strategy, even when slow or in maintenance.

**Cause.** Trading changed sides only if that freed some strategy, and both sides could run them all.

**Fix.** A guest that is handed over counts as one that cannot run its strategies. A guest that is slow, but still in time, keeps them.
Going back by itself after 2 s was tried first. The simulator refused it, since in a split trading may not change sites without a cause.

**Test.** `GuestWorkerTest.givesWayAtAHandoverOnceItsTwinIsBack`.
