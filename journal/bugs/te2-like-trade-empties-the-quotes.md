# A trade like the last emptied the quotes

**Found by** a model testing the fixes of this round, before any release.

**Seen.** At a venue that sends each trade in a snapshot of its own, equal trades within a second were lost, and both quotes emptied.

**Cause.** The fix of OU10 took an equal time as proof of a repeat.

**Fix.** Once a venue has sent a new trade alone, only an ID proves a repeat.

**Test.** `FixMarketDataTest.tradesThatComeAloneMayBeAlike`.

**Cost.** None.
