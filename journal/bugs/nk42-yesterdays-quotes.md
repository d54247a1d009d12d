# NK42: limits went by yesterday's quote after today's trades

Found by the tester of the clients. Day 1 ended with a bid of 100, and day 2 opened with trades at 200. A sale at 95 passed the band and the notional
limit, and filled.

**Cause.** Quotes were kept overnight, and any quote was preferred to a trade.

**Fix.** A symbol's first tick of a day drops its earlier quotes and trade. Until then they count, so orders from a later `onOpen` still have a price.

**Test.** `BooksAfterChangesTest.yesterdaysQuotesCountOnlyUntilASymbolsFirstTick`, which failed before the fix.

**Cost.** Version 2 of the rules, and three more stores a tick in one cache line. On any day, as on the first, a market order is denied while only the
other side has been quoted.
