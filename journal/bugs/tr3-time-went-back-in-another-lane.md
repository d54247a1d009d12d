# A strategy's time was 0 after a change of lanes (TR3)

**Found by** a model testing the core.

**Seen.** `timeNs()` was 0 in `onRestore`, so a timer that was set there for an hour later fired at once.

**Cause.** The luggage lacked the time, and `onRestore` runs before the new lane's first entry.

**Fix.** From cluster version 4 it carries the time at which the strategy was frozen.

**Test.** `TimeTest.timeDoesNotGoBackInAnotherLane`.

**Left.** From a backup the time is still 0 in `onRestore`, as in `onStart`, and the API now says so. The backup's time would fire such a timer early too, and would hold time still in a cluster whose clock is earlier. `TimeTest.timeDoesNotGoBackInARestore` is expected to fail.
