# A strategy's time was 0 after a change of lanes (TR3)

**Found by** a model testing the core.

**Seen.** `timeNs()` was 0 in `onRestore`, so a timer that was set there for an hour later fired at once.

**Cause.** The luggage lacked the time, and `onRestore` runs before the new lane's first entry.

**Fix.** From cluster version 4 it carries the time at which the strategy was frozen.

**Test.** `TimeTest.timeDoesNotGoBackInAnotherLane`.

**From a backup** the time was 0 too. `restore` now writes its own clock into the saved state, but no time before the backup's. The hook sees that time, and the replica does not keep it, since a clock that is ahead would hold log time still.
The backup's time alone would fire a short timer at once. Running the hook at the first clock entry would put a long hook on the lane's replay, and a new cluster has no time before its first open. A repeated `restore` leaves deployed strategies alone, so the changing bytes do no harm. `TimeTest.aRestoreShowsItsOwnTimeButNoneBeforeTheBackups` guards it.
