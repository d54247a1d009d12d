# NW10: a cancel after a failed upgrade was exported with the failed jar

A lead of the tester of clients, shown on real processes. After an upgrade that failed in the replicas, `pause --cancel-orders` cancels the open orders. `export orders` and `explain` gave those cancels the number and the jar of the failed change.

**Cause.** The audit trail is made from the log, and only the replicas know that a change failed. A faulted strategy decides nothing, so only the runtime's own cancels were affected: those of a pause, a halt, reduce-only or a contradiction.

**Fix.** From version 2 of the rules a replica counts the changes that have failed since the one in force. Each cancel carries that count in six spare bits of its terms, and the trail goes back by so many versions.

Two other ways were not built. The command's entry could name the deployment in force, but a halt asks no replica. A worker could log that the change failed, but that word can come late or never.

**Test.** `RollbackTest.aCancelAfterAFailedUpgradeIsExportedWithTheJarInForce` was marked as expected to fail. It now has two failed upgrades, `explain`, and a cancel after `resume`. It fails if the count is taken out.

**Cost.** `explain` searches the trail once more for each failed change. After 63 failures in a row it names no code, and nor does `export`. Cancels that an earlier release made stay as they were.
