# TU2: an order that still rested was ended in the books

**Found by** a model testing the fixes. It came from the fix of [TO1](to1-cancel-refused-with-no-reason.md).

**Seen.** A venue refused a cancel with 39=8, and meant only the request. The strategy heard that the order was cancelled, and no cancel went again, in two cases. The connection dropped before the gateway's question was answered, or the answer had a status such as Replaced or Suspended.

**Cause.** Only the statuses New and Partially Filled counted as resting, and a new connection did not repeat that question.

**Fix.** Every status of a live order counts, and an unanswered question is asked again after a Logon.

**Test.** In `CancelDutyTest`: `itDoesNotIfTheVenueMeantOnlyTheCancel` and `norIfTheQuestionWasLostWithItsConnection`.

**Cost.** None.
