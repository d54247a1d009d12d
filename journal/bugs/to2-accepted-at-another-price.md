# An order was listed at a price that the venue had not accepted

**Found by** a model testing the connectors.

**Seen.** A replace to 100.05 was confirmed at 100, and listed at 100.05.

**Cause.** The price in an acceptance was not read.

**Fix.** From version 4, a price other than the one that was written restates the order.

**Test.** `CheckedReportsTest.anAcceptanceAtAnotherPriceRestatesTheOrder`.

**Cost.** None.

**Left.** An answer that comes on a later connection is not compared, since the request as the dialect worded it is gone.
