# TT5: a lifted halt came back in another lane

**Found by** a model testing the operator's tools, before any release.

**Seen.** A halt of all was lifted for one strategy, which was then halted by itself and changed lanes. It arrived under both.

**Cause.** Its baggage named the lifted halts only if no halt at all stood over it.

**Fix.** The baggage names the halts of all whenever one was lifted. Those that still bind it travel with its own.

**Test.** `LaneChangeScriptsTest.haltOfAllThatWasLiftedForAStrategyDoesNotReturnBesideItsOwn`.

**Cost.** None.
