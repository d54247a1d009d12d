# Settling an unlogged intent cancelled earlier ones

**Found by** the simulator, in a FIX seed.

**How it showed.** After a lost Reject and a lost site, every intent in doubt needed `settle` (K410). That cancelled the
strategy's earlier hedges.

**Cause.** An order was written before the log had it, so intents that were never sent were in doubt too. A settled one
counted as taken.

**Fix.** Nothing is written before it is committed. See [Log, then send](../log-then-send.md). Only a request whose own
Reject is lost still needs `settle`.

**Test.** `LostHolderTest.nothingIsWrittenBeforeItIsLoggedAndTheNextEmitterSendsEachOnce`

**Cost.** One more commit for each order. It can still happen to an order that a member of release 0.4 writes.
