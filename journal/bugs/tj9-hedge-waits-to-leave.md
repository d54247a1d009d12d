# A hedge waited to leave a slow login

**Found by** a model testing the connectors.

**Seen.** It was not sent for 20 s, behind a cancel that stayed pending.

**Cause.** Its strategy waited for all answers in order to move.

**Fix.** From version 4 it stays if the venue is known to have the pending request.

**Test.** `PendingRequestTest.aHedgeDoesNotWaitToLeaveASlowLogin`.

**Cost.** None.
