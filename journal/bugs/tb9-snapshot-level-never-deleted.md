# A snapshot's level was never deleted

**Found by** a model testing the connectors.

**Seen.** A snapshot gave no IDs, and a refresh deleted its best bid by ID. The bid stood.

**Cause.** An unknown ID matched nothing.

**Fix.** It falls back to the position or price, among the entries that have no ID. Three leads of the same tester were mended with it: a change of size woke an inactive quote, a change to size 0 emptied another entry, and a rising snapshot showed a crossed book.

**Test.** `FixMarketDataTest.aLevelOfASnapshotCanBeDeletedUnderAnIdThatItNeverShowed`.

**Cost.** None.
