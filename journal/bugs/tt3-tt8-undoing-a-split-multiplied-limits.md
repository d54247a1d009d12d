# TT3, TT8: undoing a split still multiplied newer limits

**Found by** a model testing the operator's tools, before any release.

**Seen.** After a mistaken 1:10 split, a limit was set to 1,000, and the split undone. A group's limit became 10,000. So did a strategy's, if it was restored from a snapshot of before the undoing.

**Cause.** The fix of [TP1](tp1-undoing-a-split-multiplied-a-new-limit.md) missed the two other places that convert limits.

**Fix.** A correction leaves a group's limit unless that is as the split left it. A saved state says whether a missed split corrects another.

**Test.** `GroupSplitsTest.undoingASplitLeavesALimitThatWasGivenSince` and `ContractsTest.aRestoreThatUndoesASplitLeavesALimitThatWasGivenSince`.

**Cost.** None.

**A wrong turn.** A lead from reading said that a restored group's limit would stay loose when its split was undone, and a change tightened such limits. A run then showed the lead false, so the change was taken back.
