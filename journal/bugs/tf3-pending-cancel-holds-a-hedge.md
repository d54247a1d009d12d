# A pending cancel on an older login held every hedge

**Found by** a model testing the gateway's fixes.

**How it showed.** A strategy had an order on each login, and the venue kept the cancel of the older pending. Its hedge
waited over 20 s.

**Cause.** New orders waited without limit for the older login to drain.

**Fix.** From version 4 they use that login once a request has been pending there for 200 ms, if it is sound.

**Test.** `ThrottleTest.aHedgeDoesNotWaitForAPendingCancelOnTheLoginThatABurstHasLeft`

**Cost.** None.
