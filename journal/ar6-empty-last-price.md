# AR6: an empty `last` cell traded the old price again

A tester's lead. In a file whose rows repeat the last trade beside the quotes, the row after an empty cell counted as a new trade.

**Cause.** Other files give a price only in rows with a trade, and there two equal trades can stand on either side of an empty cell. Every file was read that way.

**Fix.** The reader counts the rows after each symbol's first trade. If most have a price, an empty cell is no news. Otherwise the repeat is a trade, and a note says so.

**Test.** `VendorLayoutsTest.anEmptyCellAmongRepeatedLastPricesTradesNothingAgain`. A backtest of such a file had 3 ticks, and now has 2.

**Open (NR2).** A tester's files of 1,001 snapshots and one trade still gave false trades: 100 where a tenth of the rows had `0,0`, with no note, and up to 499 where half or more were empty, with a note.
A price of 0 is stored as the last price, so the repeat is a change. `aZeroAmongRepeatedLastPricesTradesNothingAgain` is expected to fail. The rest is the guess above, which the manual states.

**Cost.** Such a file gives fewer ticks than before, so its backtest has another hash.
