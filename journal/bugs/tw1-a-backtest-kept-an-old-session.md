# TW1: a backtest kept a session that had closed

**Found by** a model testing the clients and connectors.

**Seen.** With `--hours 18:00-17:00` and a file for each date, `sessionCloseNs` lay in the past all evening.

**Cause.** The hours were told only when a day of the data began.

**Fix.** They are also told when a session ends, as on a cluster.

**Test.** `BacktestContractsTest.aSessionThatOpensWithinADayOfTheFileIsTold`.

**Cost.** None.
