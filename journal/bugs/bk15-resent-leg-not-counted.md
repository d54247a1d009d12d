# A leg that was sent anew did not count for its pair

**Found by.** A model testing the firm's book, on real processes.

**How it showed.** `unhedged` listed the whole leg as missing, with both sides filled.

**Cause.** An unnamed order counted only for a group of which a leg had filled or ended.

**Fix.** It counts for any group that is open or uneven in its symbol, as the manual says.

**Test.** `ExposureTest.aLegThatIsSentAnewBeforeItsCancelIsAnsweredCountsForItsGroup`.

**Cost.** An outright order beside a resting pair needs `hedges(0)`. It takes effect from cluster version 4.
