# The record that a change of lanes left behind blocked new limits

**Found by.** A model testing the operator's tools.

**How it showed.** Once its worker was drained and stopped, a new limit waited for its report for good.

**Cause.** It was bound to each policy like any retired strategy.

**Fix.** A vacated record is under no limit.

**Test.** `GroupScriptsTest.aStrategyThatHasChangedLanesCountsOnceAndLeavesNoStakeBehind`.

**Cost.** None.
