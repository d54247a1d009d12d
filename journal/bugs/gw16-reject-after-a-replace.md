# A rejection after a replace was ignored

**Found by** a model testing the gateway.

**Seen.** The books showed the order resting.

**Cause.** A rejection with an OrigClOrdID was taken for that of a change.

**Fix.** A rejection under an ID that the order has borne ends it.

**Test.** `CheckedReportsTest.anOrderMayBeRejectedAfterItsReplace`.

**Cost.** It waits for cluster version 4.
