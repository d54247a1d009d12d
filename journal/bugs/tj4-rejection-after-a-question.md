# A rejected order stayed in the books

**Found by** a model testing the connectors.

**Seen.** A pending order was asked after and later rejected. Its strategy heard nothing.

**Cause.** The answer that it was pending did not count as an answer, so the rejection was taken for that.

**Fix.** From version 4 it counts.

**Test.** `CancelDutyTest.aPendingOrderThatWasAskedAfterMayStillBeRejected`.

**Cost.** None.
