# A delisted symbol's price passed for live

**Found by.** A model testing the firm's book, on real processes.

**How it showed.** `exposure` valued it at the old price with no note, and exited with 0.

**Cause.** Only a retirement, a dropped symbol and a gap counted as the end of ticks.

**Fix.** A delisting does too.

**Test.** `ValuationTest.aPositionInADelistedSymbolHasNoLiveMark`.

**Cost.** None.
