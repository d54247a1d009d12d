# An emptied book kept its quotes

**Found by** a model trying faults that outside reports describe.

**Seen.** The snapshot held only the last trade again. The old quotes stood, and the trade counted twice.

**Cause.** As in CL8.

**Fix.** A snapshot that repeats a trade, by its ID or time, is a whole one.

**Test.** `FixMarketDataTest.soDoesALaterOneThatRepeatsTheLastTrade`.

**Cost.** None.
