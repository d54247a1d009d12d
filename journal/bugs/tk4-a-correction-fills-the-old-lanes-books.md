# A corrected split gave shares to a strategy that had left its lane

**Found by** a model testing the operator's tools.

**Seen.** 140 shares were split 1:50, changed lanes, and were corrected to 50:1. The books then held 9,000 in place of 7,000.

**Cause.** The replica that stayed behind gave up its positions, but not the fraction that the first split had closed.

**Fix.** It gives that up too.

**Test.** `ContractsTest.aStrategyThatHasLeftItsLaneGetsNoFractionBack`.

**Cost.** None.
