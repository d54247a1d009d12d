# AR6: an empty `last` cell traded the old price again

A tester's lead. In a file whose rows repeat the last trade beside the quotes, the row after an empty cell counted as a new trade.

**Cause.** Other files give a price only in rows with a trade, and there two equal trades can stand on either side of an empty cell. Every file was read that way.

**Fix.** The reader counts the rows after each symbol's first trade. If most have a price, an empty cell is no news. Otherwise the repeat is a trade, and a note says so.

**Test.** `VendorLayoutsTest.anEmptyCellAmongRepeatedLastPricesTradesNothingAgain`. A backtest of such a file had 3 ticks, and now has 2.

Zeros, and files with many gaps, are in [NR2](nr2-zeros-in-market-files.md).

**Cost.** Such a file gives fewer ticks than before, so its backtest has another hash.
