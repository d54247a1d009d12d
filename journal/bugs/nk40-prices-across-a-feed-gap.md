# NK40: prices from before a feed gap passed for the market's

Found by the tester of the clients. After an outage of 340 s, a quiet symbol that had gone from 10 to 1,000 was valued at 10, with exit code 0. A sale
at 10 passed a band of 10%.

**Cause.** A gap only ran `onFeedGap`. The ledger took ticks for missed only in a dropped symbol.

**Fix.** A gap makes every symbol's price old until its next tick. The listings say so. An order that closes a position goes by the old price, as in a
dropped symbol, and others are denied.

**Test.** `BooksAfterChangesTest.afterAFeedGapOnlyAClosingOrderGoesByTheOldPrice`, which failed before the fix.

**Cost.** Version 2 of the rules. An order that opens a position is denied between a gap and the symbol's next tick, also in `onFeedGap`.
