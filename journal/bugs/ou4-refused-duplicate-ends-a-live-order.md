# A refused duplicate ended a live order

**Found by** a model trying faults that outside reports describe.

**Seen.** The venue refused the second copy of a resent order. The books ended the order, which rested through a halt.

**Cause.** A rejection was read without its OrdStatus, LeavesQty or reason.

**Fix.** A rejection that shows the order alive ends nothing. If it calls a duplicate rejected, the gateway asks after the order.

**Test.** `CancelDutyTest.theRefusalOfASecondCopyLeavesTheOrderToBeCancelled`.

**Cost.** It waits for cluster version 4.
