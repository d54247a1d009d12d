# Restore still forgot some splits

**Found by** a model testing the fixes.

**How it showed.** A repeated split doubled a restored position if it had followed the last snapshot, or if any strategy was deployed before the restore.

**Cause.** The first fix took splits only from snapshots, and only into an empty cluster.

**Fix.** It takes them from the trail too. It leaves one out only if a deployed strategy has that very symbol, whose position it would otherwise split.

**Test.** `RestoredIdentityTest.aSplitThatOnlyTheTrailHasCountsOnceBesideAnotherStrategy`.

**Cost.** A strategy whose snapshot is from before the split does not hear `onSplit`.
