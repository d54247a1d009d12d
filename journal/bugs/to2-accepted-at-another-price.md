# An order was listed at a price that the venue had not accepted

**Found by** a model testing the connectors.

**Seen.** A replace to 100.05 was confirmed at 100, and listed at 100.05.

**Cause.** The price in an acceptance was not read.

**Fix.** From version 4, a price other than the one that was written restates the order.

**Test.** `CheckedReportsTest.anAcceptanceAtAnotherPriceRestatesTheOrder`.

**Cost.** None.

**On a later connection** the request as the dialect worded it is gone, so at first such an answer was not compared. Now its price is compared with the intent's. A dialect may rescale only the prices that it writes, so a custom one is believed once it has read any accepted price as the one asked for. `soDoesOneThatComesOnALaterConnection` shows both.
