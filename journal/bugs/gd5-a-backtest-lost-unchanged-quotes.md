# GD5: a backtest lost quotes that were repeated all night

**Found by** a model testing the author's tools. With a polling recorder's file, no market order of day 2 filled.

**Cause.** The exchange forgot its quotes at each open, and the reader told them again only after a pause in its rows.

**Fix.** The reader notes the times through which its quotes held, and the exchange keeps them through such a night. Repeating them at the reader's next tick was rejected, since another file's trade may open the day. It costs nothing.

**Test.** `BacktestDaysTest.quotesThatAreRepeatedAllNightStandAtTheOpen`.
