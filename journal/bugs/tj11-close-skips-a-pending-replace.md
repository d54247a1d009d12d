# The close passed over an order with a pending replace

**Found by** a model testing the connectors.

**Seen.** No cancel was sent.

**Cause.** The gateway's own cancel waited for every answer.

**Fix.** From version 4 it follows a replace that has been unanswered for 2 s. If it is refused, the next names the order's accepted ID.

**Test.** `PendingRequestTest.theCloseCancelsAnOrderWhoseReplaceStaysPending`.

**Cost.** None.
