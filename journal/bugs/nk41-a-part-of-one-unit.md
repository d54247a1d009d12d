# NK41: `unhedged` hid a naked leg when the other leg was a few units

Found by the tester of the clients. Ten groups bought 1 unit against 1,000 shares, and each filled 0 against 400. `unhedged` was empty, with 4,000
shares naked.

**Cause.** A leg's shortfall was rounded to whole shares, 0.4 became 0, and the group was forgotten.

**Fix.** A leg misses one share if it is over 1% short and another leg is a whole share ahead. Rounding up always would keep groups such as 100
against 137 on the list for a single share. One unit can then hedge several groups. So when a whole unit takes a leg past the others, its group is set against the others again.

**Test.** `ExposureTest`: `aLegThatIsShortByUnderHalfOfItsOneUnitIsListed` and `wholeUnitsHedgeSeveralGroupsThatEachLackAPartOfOne` failed before the
fix. The seeded model `coarseGroupsAreListedJustWhileTheBookIsNotFlat` found three ways in which the first form of the fix listed a flat book.

**Cost.** Version 2 of the rules. Rounding still hides under half a share of a leg of 50 or more, in each group. `exposure` shows the sum.
