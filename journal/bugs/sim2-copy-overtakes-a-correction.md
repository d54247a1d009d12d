# A fill's copy overtook a correction

**Found by** the simulator.

**Seen.** A filled order was said to rest again, and its login stopped for a missing fill.

**Cause.** The correction's older totals were taken for the latest.

**Fix.** From version 4 an order remembers the time of a fill that only another login has told, and takes no totals from before it.

That covered corrections and restatements, but not a fill behind a bust. Its copy passed for a repeat, and its own login then set the totals back. Such a fill is now booked without its totals. The order also keeps the last copy's ExecID, and takes that fill's totals again when its own login gets there. The simulator's venue now draws busts and copies together.

**Test.** `CopiedFillsTest` mixes the two streams at random. It failed on 6 of 60 stories, and now passes 600. Also `CheckedReportsTest.copiesOnAnotherLoginMayOvertakeWhatLiesBetweenTwoFills`.

**Cost.** None.
