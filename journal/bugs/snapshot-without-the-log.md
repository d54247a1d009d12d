# `snapshot` failed with both log nodes down

A lead from reading the code. The order was an entry of the log, so it failed just when the workers' memory held the only recent state for a `restore`.

**Fix.** If the log does not take the order in time, the command gives it to the workers, and says so.

**Test.** `WorkersMemoryTest.aLargeStateGrowsAndIsSavedWithBothLogNodesDown`, on real processes. Without the fix, the command exits with 1 there.

**Cost.** The command first waits out its timeout. Such an order is in the desk's record of actions, and not in the log.
