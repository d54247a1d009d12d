# A refused cancel outlived the close

**Found by** a model checking the record of clusters at a FIX venue.

**Seen.** The venue's throttle refused part of the close's cancels. 6 of 16 orders rested all night, and filled the next day.

**Cause.** The gateway gave up an order at any refusal of its own cancel.

**Fix.** The order stays doomed, and its cancel goes again after a pause that doubles from 0.5 s to 8 s. The alert `OrdersNotCancelled` names what rests.

**Test.** `CancelDutyTest.aRefusedCancelGoesAgainEverMoreSlowlyThroughTheLossOfASite`.

**Cost.** Orders that the venue never cancels take up to ten messages a second on their login. It waits for cluster version 4.
