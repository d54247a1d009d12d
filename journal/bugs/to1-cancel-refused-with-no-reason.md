# An order that the venue called rejected stayed open

**Found by** a model testing the connectors.

**Seen.** The venue had dropped an order, and refused each cancel with 39=8 and no CxlRejReason. `flatten` failed.

**Cause.** Only a reason could say that the order was unknown. FIX makes the reason optional, and means the order by that status. But some venues mean the request, and to end a resting order in the books is worse.

**Fix.** From version 4 the status is enough, if the refusal is of a cancel or has the OrderID NONE. The gateway asks after the order before it ends it. If the answer shows it resting, the cancel goes again after the usual pause.

**Test.** In `CancelDutyTest`: `anOrderEndsIfItsCancelIsRefusedAsRejectedWithNoReason` and `itDoesNotIfTheVenueMeantOnlyTheCancel`.

**Cost.** One question for each order that is called unknown. A venue that misuses the status and also answers no question has such an order ended in the books, with an alarm. Its next report brings it back to be cancelled.
