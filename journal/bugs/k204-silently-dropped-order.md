# An order that the venue dropped stayed in the books

**Found by** a model reading the known limits.

**Seen.** The venue cancelled on disconnect without a report. `orders` listed the order until the close.

**Cause.** Only unanswered requests were asked after, and a strategy's refused cancel ended nothing.

**Fix.** Resting orders are asked after at each Logon, and one that the venue calls unknown is cancelled. A cancel that finds no order ends it after 2 s.

**Test.** `CancelDutyTest.anOrderThatWasDroppedWithItsConnectionLeavesTheBooks`.

**Cost.** Ten status requests a second after a Logon, one for each resting order. It waits for cluster version 4.
