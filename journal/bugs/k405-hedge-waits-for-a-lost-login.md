# A hedge waited three heartbeats for a lost login

**Found by** a model reading the design.

**How it showed.** A hedge waited 82 s beside an open login.

**Cause.** A cancel for an order on the lost login held its queue, or took a number there and so bound its strategy.

**Fix.** From version 4 the gateway rejects a change that has held up others for 200 ms, and cancels the order itself
once its login is open. A change takes no number on a login whose holder's pulse is late. A strategy that already has an
unanswered request there must still wait, or its orders could arrive out of order.

**Test.** `LostHolderTest.aHedgeDoesNotWaitForTheLostLoginOfACancelBeforeIt`

**Cost.** The strategy hears that its cancel was rejected, and later that the order was cancelled.

**Left.** That wait. The request may still be on its way, and only a Logon on its own login rules that out. An answer of
"unknown" on another login does not. `LostHolderTest.aHedgeDoesNotWaitForARequestOnALostLogin` is expected to fail.
