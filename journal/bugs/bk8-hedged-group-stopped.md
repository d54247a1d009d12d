# A hedged group was stopped for a loss that it never had

**Found by.** A model testing the firm's book, on real processes.

**How it showed.** Two members in different lanes held +10,000 and -10,000 shares, and were stopped when the price
moved.

**Cause.** Profits from different times were added.

**Fix.** Only figures of one time of the feed are added. See [Judging a group's loss](../judging-a-groups-loss.md).

**Test.** `LossSumsTest.membersThatOffsetEachOtherAreNotStoppedThoughOneLaneIsBehind`.

**Cost.** A loss must last from one cut to the next, 0.2 s. It takes effect from cluster version 4.
