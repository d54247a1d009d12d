# NW10: a cancel after a failed upgrade is exported with the failed jar (open)

A lead of the tester of clients, shown on real processes. After an upgrade that failed in the replicas, `pause --cancel-orders` cancels the open orders. `export orders` gives those cancels the number and the jar of the failed change.

**Cause.** The audit trail is made from the log, and only the replicas know that a change failed. A faulted strategy decides nothing, so only the runtime's own cancels are affected.

**Not tried.** The entry that cancels the orders could carry the deployment in force, and start a version in the trail.

**Test.** `RollbackTest.aCancelAfterAFailedUpgradeIsExportedWithTheJarInForce` is expected to fail.
