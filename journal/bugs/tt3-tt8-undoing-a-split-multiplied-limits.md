# TT3, TT8: undoing a split still multiplied newer limits

**Found by** a model testing the operator's tools, before any release.

**Seen.** After a mistaken 1:10 split, a limit was set to 1,000, and the split undone. A group's limit became 10,000. So did a strategy's, if it was restored from a snapshot of before the undoing.

**Cause.** The fix of [TP1](tp1-undoing-a-split-multiplied-a-new-limit.md) missed the two other places that convert limits.

**Fix.** A correction leaves a group's limit unless that is as the split left it. A saved state says whether a missed split corrects another.

**Test.** `GroupSplitsTest.undoingASplitLeavesALimitThatWasGivenSince` and `ContractsTest.aRestoreThatUndoesASplitLeavesALimitThatWasGivenSince`.

**Cost.** A limit that the split never met may be new, or restored in converted shares (TV1, found by a model reading this fix). It is corrected only if that tightens it, so it may have to be raised by hand.
