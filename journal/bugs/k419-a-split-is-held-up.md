# An open order, or one strategy, held up a split

**Found by** a model reading the journal.

**Seen.** A split that came only with the open faulted a strategy with a waiting order, and left its position in old shares. One strategy whose hook threw kept a change of a symbol from all.

**Cause.** The books could convert only the trades of ended orders. And a failed hook undid the whole change, so the command had to refuse it.

**Fix.** Any order that is open at a split is of the day before, so its fills are converted like late ones, and the open cancels it. If a hook fails at a change of terms alone, the books take the change and the strategy faults. The dry run objects to that only while the strategy is neither paused nor faulted.

**Test.** `ContractsTest.theOpenBooksASplitThoughAnOrderWaits` and `aStrategyThatThrowsAtASplitHoldsItUpOnlyUntilItIsPaused`.

**Cost.** From cluster version 4. Code whose `declare` throws at the new terms must still be upgraded or retired first.
