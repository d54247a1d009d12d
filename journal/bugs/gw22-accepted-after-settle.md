# An order was accepted after it was settled

**Found by** a model testing the gateway.

**Seen.** An operator settled a stuck order as rejected. The venue then accepted it, and it rested unseen.

**Cause.** An acceptance that nothing awaited was dropped.

**Fix.** An order that ends without the venue's report is marked, and is remembered apart from other finished orders. Any report that shows it alive has it cancelled.

**Test.** `CancelDutyTest.anOrderThatTurnsUpLongAfterItWasSettledIsCancelled`.

**Cost.** The state keeps up to 1,024 more orders. It waits for cluster version 4.
