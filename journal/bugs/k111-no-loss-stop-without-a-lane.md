# Without one lane, no group was stopped for its loss

**Found by.** A model reading the manual, and then shown on real processes.

**How it showed.** With lane 0 down, a strategy in lane 1 lost five times its limit and went on buying.

**Cause.** Only lane 0's leader judged, and only once every lane had the present policy.

**Fix.** Every leader judges for its own members, and holds a group that it cannot judge. See [Judging a group's
loss](../judging-a-groups-loss.md).

**Test.** `GroupScriptsTest`, in the two scripts without lane 0 and in `theLossOfASiteHoldsNoGroup`.

**Cost.** A group with a limit on its loss opens nothing while the lane of any member is down for over 3 s. It takes
effect from cluster version 4.
