# A shallower book kept a dead bid

**Found by** a model testing the fixes of this round, before any release.

**Seen.** With fixed depths of 2 and 3, a level that had fallen off the first became its best bid.

**Cause.** The fix of CL7 kept one deepest position for the connection.

**Fix.** Each side has its own, and the connection remembers each depth at which entries have fallen off.

**Test.** `FixMarketDataTest.booksMayHaveDifferentFixedDepths`.

**Cost.** None.
