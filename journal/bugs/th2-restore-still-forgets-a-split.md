# Restore still forgot some splits

**Found by** a model testing the fixes.

**Seen.** A repeated split doubled a restored position if it had followed the last snapshot, or if a strategy with that symbol was deployed before the restore.

**Cause.** Splits came only from snapshots. And the table could not hold a split without booking it for whoever had the symbol, so `restore` left it out.

**Fix.** It takes them from the trail too. A split says what it has yet to convert, and a restored one converts nothing, but can be repeated or corrected. A strategy whose snapshot is older hears `onSplit` before `onRestore`.

**Test.** `RestoredIdentityTest.aSplitThatOnlyTheTrailHasCountsOnceBesideAnotherStrategy`, and `ContractsTest`.

**Cost.** A new field of a split from cluster version 4, and a new format of saved state.
