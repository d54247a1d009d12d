# A cancel waited for another login for good

**Found by** a model testing the connectors.

**Seen.** One cancel stayed pending, and the next, on the other login, was never sent.

**Cause.** A cancel stepped aside only for what was behind it.

**Fix.** From version 4 it does so after 200 ms anyway, also if that other login is down, and the gateway cancels the order.

**Test.** `PendingRequestTest.anOrderOnAnotherLoginIsCancelled`.

**Cost.** None.
