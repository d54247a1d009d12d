# A snapshot repeated a refresh's trade

**Found by** a model testing the clients and feeds.

**Seen.** The trade was heard twice.

**Cause.** A snapshot's trades were compared only with those of the snapshot before.

**Fix.** Each symbol remembers its latest trades, however they came.

**Test.** `FixMarketDataTest.aSnapshotDoesNotRepeatTheTradeOfARefresh`.

**Cost.** A few small objects for each trade.
