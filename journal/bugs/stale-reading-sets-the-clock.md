# An old reading set a gateway's clock

**Found by** the project's own audit, in the heavy storm 999041.

**Seen.** Positions that were 2 s old were given as 900 ms old, with no gap. The gateway called its sound wall clock 5 s ahead.

**Cause.** It was paused just after its start, and took the first reading in its backlog for the present. The other site was paused before a fresh one came.

**Fix.** A reading comes with a bound on its age, from the pulses or the Logon. A wall clock within that bound counts as confirmed, and a reading that may be over 3 s old is passed over.

**Test.** `GatewayClockTest.aReadingThatWaitedOutAPauseDoesNotOutvoteTheWallClock`. Three tries to show it on the simulated pair of sites failed.

**Cost.** None.
