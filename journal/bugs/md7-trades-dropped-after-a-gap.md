# Trades were dropped untold after a gap

**Found by** a model testing market data, on real processes.

**Seen.** A FIX venue gave its trades' times in New York time. After one reconnection a strategy heard 0 of 199 trades, while quotes flowed.

**Cause.** To leave out repeats, the handler dropped trades that were dated before the loss. That compared the source's times of trades with another clock.

**Fix.** `RepeatedTrades` compares a trade only with the last of its own symbol, and only until the source has come 1 s past its return. A trade that it leaves out may have been new, so a gap follows, and the quotes again.

**Options.** Dropping nothing would repeat the last trades that some snapshots hold. Matching whole trades against recent ones cannot know those that a handler never had.

**Cost.** A source that repeats trades after a reconnection gives a second gap.

**Tests.** `TickRecorderTest.tradesWhoseTimesAreHoursBehindAreHeardAfterALoss` and `aTradeThatMayBeARepeatIsLeftOutWithAGapThatKeepsTheQuotes`.
