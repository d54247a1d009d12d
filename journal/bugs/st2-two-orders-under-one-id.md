# Two orders went out under one ID

**Found by** a model reading the design.

**How it showed.** A site was lost with an unlogged order. Its diverged twin had given that ID to another venue, and
both were sent.

**Cause.** An order was written before the log had it, so a successor took its terms from the twin's outbox.

**Fix.** Nothing is written before it is committed. See [Log, then send](../log-then-send.md).

**Test.** `VenuesTest.anIdThatADivergedTwinGivesToAnotherVenueIsSentOnce`, which was marked as failing

**Cost.** One more commit for each order. It can still happen to an order that a member of release 0.4 writes.
