# A feed that was given up showed nowhere

**Found by** a model testing market data, on real processes.

**Seen.** One of two feeds stayed 3 s late. Its strategies had no ticks, but the status was `READY` and the loss limit "in force".

**Cause.** The status knew only the whole lane's silence.

**Fix.** A strategy's status counts the feed as silent if the log has given up any feed of its symbols, and from version 6 names those. So it is waiting, its alert names the feed, and its group's loss is stale. FIX data is left to the status of its logins.

**Cost.** A strategy that follows several feeds is called waiting though it may trade the others' symbols.

**Test.** `SeveralFeedsTest.aSilentFeedTouchesOnlyItsOwnStrategiesAndComesBackWithItsQuotes`.
