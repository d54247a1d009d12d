# A second cancel of an unanswered order blocked its strategy

**Found by** a model checking the record of requests.

**How it showed.** Nothing more went out until `settle`, and the grant was revoked each second.

**Cause.** As for [a pending replace](gw11-pending-replace-blocks-the-strategy.md).

**Fix.** From version 4 the gateway rejects a change that has held up others for 200 ms, and cancels the order itself
once its pending request is answered.

**Test.** `FallingBehindTest.aSecondCancelOfAnOrderThatStaysPendingHoldsUpNoHedge`

**Cost.** The strategy hears that its cancel was rejected, and later that the order was cancelled.
