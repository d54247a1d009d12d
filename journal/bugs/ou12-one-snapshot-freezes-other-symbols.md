# One symbol's snapshot kept other bids from falling

**Found by** a model trying faults that outside reports describe.

**Seen.** After BBB showed two bids at one price, each change of AAA added a level.

**Cause.** Two entries counted as depth, and then even a change by side was read by price.

**Fix.** Depth takes two prices. A change that names no entry, on a side with one price, replaces it.

**Test.** `FixMarketDataTest.aChangeBySideReplacesTheTopThoughAnotherSymbolShowsMore`.

**Cost.** None.
