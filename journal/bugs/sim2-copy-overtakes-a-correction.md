# A fill's copy overtook a correction

**Found by** the simulator.

**Seen.** A filled order was said to rest again, and its login stopped for a missing fill.

**Cause.** The correction's older totals were taken for the latest.

**Fix.** From version 4 an order remembers the time of a fill that only another login has told, and takes no totals from before it.

**Test.** `CheckedReportsTest.copiesOnAnotherLoginMayOvertakeWhatLiesBetweenTwoFills`.

**Cost.** None.
