# Yesterday's trade was heard as new

**Found by** a model testing the clients and feeds.

**Seen.** An empty book's first snapshot held only the last trade, which was told at each connection.

**Cause.** Any snapshot of trades alone was taken for news.

**Fix.** A subscription's first snapshot is history, whatever it holds.

**Test.** `FixMarketDataTest.aFirstSnapshotOfATradeAloneShowsAnEmptyBook`.

**Cost.** None.
