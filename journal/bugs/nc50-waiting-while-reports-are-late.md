# NC50: with late reports, a new emitter was shown as not trading

Found by the tester of the core. While the exchange's reports were 700 ms late or more, each move of an emitter showed `waiting` and raised `StrategyNotTrading` for that long. Its orders were accepted all the while.

**Cause.** An emitter starts on the exchange's direct answer to its fence. The status waited for the report of that fence in the log.

**Fix.** A renewal names each strategy that its worker emits for on that answer alone, with the epoch. The status takes either word.

**Test.** `LateReportsViewTest`, which failed on all three seeds before. The tester's script now passes.

**Cost.** A renewal is 4 bytes longer, and 16 more for each such strategy. That is part of wire version 3.
