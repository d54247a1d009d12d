# CO4: expired intents stalled a lane

**Found by** a model testing the core. 24,000 intents of one strategy expired at once, and its neighbour sent nothing for 7 to 11 s.

**Cause.** The lane copied and sorted the list of repeatable cancellations for each one.

**Fix.** It keeps them in a sorted set, and makes the list only for a summary, whose format is unchanged. It costs nothing.

**Test.** `LaneStateTest.aBurstOfCancellationsEndsAndCountsEachOnce`.
