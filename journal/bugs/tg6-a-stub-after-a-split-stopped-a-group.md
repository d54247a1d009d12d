# TG6: a stub quote after a split stopped a group

**Found by** a model testing the fix of TG2, which caused it. After a 4:1 split the day opened with a stub offer, and a group was stopped for a loss of 60,006 that was truly 6.

**Cause.** Amid stubs a log node keeps yesterday's price, which it had not converted.

**Fix.** The open's splits convert it. That costs nothing.

**Test.** `LivePricesTest.aStubAfterASplitLeavesYesterdaysPriceInNewShares`.
