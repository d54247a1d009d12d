# Trades were dropped untold after a gap

**Found by** a model testing market data, on real processes.

**Seen.** A FIX venue gave its trades' times in New York time. After one reconnection a strategy heard 0 of 199 trades, while quotes flowed.

**Cause.** To leave out repeats, the handler dropped trades that were dated before the loss. That compared the source's times of trades with another clock.

**Fix.** `RepeatedTrades` compares a trade only with the last of its own symbol. A trade that it leaves out may have been new, so a gap follows, and the quotes again.

A first version doubted trades for only 1 s, and knew nothing after a change of site. A model that tried to break it heard a snapshot's last trade twice in both cases. A second doubted a symbol until its first new trade, which one trade dated by another clock could put off for hours. Now a symbol's trades are left out for 1 s from the first that is, however late that comes. A firm's handler that takes over also doubts those from before then.

**Options.** Dropping nothing would repeat the last trades that some snapshots hold. Matching whole trades against recent ones cannot know those that a handler never had.

**Cost.** A source that repeats trades after a reconnection gives a second gap.

**Tests.** `TickRecorderTest.tradesWhoseTimesAreHoursBehindAreHeardAfterALoss` and `aTradeThatMayBeARepeatIsLeftOutWithAGapThatKeepsTheQuotes`.
