# A replace opened a filled order again, unseen

**Found by** a model testing the gateway.

**Seen.** An order filled while a replace that raised it was on its way. The venue took the replace, and 200 shares rested through a halt and the close.

**Cause.** A replace's LeavesQty was taken only for an order that still rested.

**Fix.** The order is revived and cancelled, with an alarm.

**Test.** `CancelDutyTest.aFilledOrderThatAReplaceOpensAgainIsCancelled`.

**Cost.** It waits for cluster version 4.
