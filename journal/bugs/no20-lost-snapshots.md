# NO20: `maintenance` let the last sound snapshots go

Found by the tester of the operator's tools. North's snapshot files were lost or had rotted. `maintenance begin south.worker1` said "safe to stop", and after North's next restart the strategy ran nowhere.

**Cause.** The command believed North's memory of what its disk held. A failed fetch told the donor nothing. A snapshot into a file that had been deleted wrote only the changed pages.

**Fix.** Before a worker goes, its twin reads both slots of each strategy back, and the command waits until the log has the result. A donor reads its slots back after a second fetch.
A slot that is found lost is written again at once. A slot's header is read before the file is updated or marked.

**Test.** `DamageTest` and `WorkersMemoryTest.maintenanceOfAWorkerHasItsTwinFindAndMendLostSnapshots`. Both fail with the read-back taken out, and the first also without the donor's check.

**Rerun.** `NO20.py` exits with 0 for files that are gone, and for files that have rotted.

**Cost.** `maintenance begin` of a worker reads up to twice its twin's state. A read-back holds for ten times as long as it took, so that a repeated command ends.
With no command and no fetch, rot is still found only after 8 snapshots into its slot.
