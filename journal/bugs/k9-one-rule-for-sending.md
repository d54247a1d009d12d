# K9: the harness sent other orders than a cluster

Found by a review. The harness cancelled a fresh order at a feed gap, let an order from `onClose` rest over night, and sent a hedge that an outage
had held back on the next day. The backtest sent orders of any age.

**Cause.** `Emitter`, `Harness` and `Backtest` each had a rule. The harness's stand-in for the log also leaves out idle clock entries, so a feed gap bore an old time.

**Fix.** All three ask `Staleness`, which has the age limit, its margin and the day's end. The omitted clock entry counts before every entry. After the close, the harness
cancels an order when time moves, as it does an immediate one.

**Test.** `SendingTest`, which has the review's three cases, and `BacktestTest.ordersThatWouldArriveTooLateAreCancelledUnsentWithTheirLegs`. All failed before the fix.

**Cost.** A backtest whose latency passes the age limit sends only cancels and must-send orders, and its summary counts the rest.
