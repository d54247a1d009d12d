# NK52: a withdrawn bid was skipped

Found by the tester of the clients. In a file with a `kind` column, a bid of size 0 and no price left the old bid standing, and a backtest filled on it.

**Cause.** `QuoteReader` looked at a row's kind only if it had a price.

**Fix.** Such a bid or ask empties its side, except in [the reading of 0.2.0](no51-a-market-file-after-the-upgrade.md).

**Test.** `VendorLayoutsTest.aSideOfSizeZeroIsEmptyThoughItsRowHasNoPrice`.

**Cost.** Such a file gives more ticks.
