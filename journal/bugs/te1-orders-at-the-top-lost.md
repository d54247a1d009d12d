# Orders at the best price were lost

**Found by** a model testing the fixes of this round, before any release.

**Seen.** A venue gave each order at the top an entry. Once only one was left, the next replaced it, and the bid vanished.

**Cause.** The fix of OU12 counted only two prices as depth.

**Fix.** Several entries at one price show that entries with IDs add up, for the rest of the connection.

**Test.** `FixMarketDataTest.ordersAtTheTopStillAddUpAfterOnlyOneWasLeft`.

**Cost.** None.
