# A held rejection blocked a flatten

**Found by** a model testing the connectors.

**Seen.** With a cancel pending in one symbol, `flatten` sent nothing in another.

**Cause.** The gateway's own rejection waited for all earlier answers.

**Fix.** From version 4 it waits only until no earlier request can turn out unsent.

**Test.** `PendingRequestTest.theGatewaysOwnRejectionIsReported`.

**Cost.** None.
