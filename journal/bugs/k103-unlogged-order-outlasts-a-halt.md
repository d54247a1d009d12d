# An unlogged order outlasted a halt

**Found by** a model reading the design.

**How it showed.** `halt --cancel-orders` exited with 0, and 777 shares rested on under a profile's account.

**Cause.** An order was written before the log had it. Its cancel was made from the venue's report, which names no
profile.

**Fix.** Nothing is written before it is committed. See [Log, then send](../log-then-send.md).

**Test.** `LostHolderTest.nothingIsWrittenBeforeItIsLoggedAndTheNextEmitterSendsEachOnce`

**Cost.** One more commit for each order. It can still happen to an order that a member of release 0.4 writes.
