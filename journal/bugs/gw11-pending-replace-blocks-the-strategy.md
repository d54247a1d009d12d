# A pending replace blocked its strategy

**Found by** a model testing the gateway.

**How it showed.** The venue kept a replace pending and refused a cancel. Behind the second cancel, a hedge waited for
good.

**Cause.** A change that could refer to no request held the head of its queue, and a cancel never expires.

**Fix.** From version 4 the gateway rejects a change that has held up others for 200 ms, and cancels the order itself
once its pending request is answered.

**Test.** `FallingBehindTest.aSecondCancelOfAnOrderThatStaysPendingHoldsUpNoHedge`

**Cost.** The strategy hears that its cancel was rejected, and later that the order was cancelled.
