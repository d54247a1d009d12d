# The books lacked a fill and called themselves complete

**Found by** a model checking the record of requests.

**How it showed.** A site lost power just after it wrote an order, which filled. `positions` and `export fills` showed
no gap.

**Cause.** An order was written before the log had it. The login seemed to have no orders, so its watermark moved on.

**Fix.** Nothing is written before it is committed. See [Log, then send](../log-then-send.md).

**Test.** `LostHolderTest.nothingIsWrittenBeforeItIsLoggedAndTheNextEmitterSendsEachOnce`, with
`TakeoverTest.reportsAreNotCompleteBeyondAnUnansweredRequestWhateverElseTheVenueSends`

**Cost.** One more commit for each order. It can still happen to an order that a member of release 0.4 writes.
