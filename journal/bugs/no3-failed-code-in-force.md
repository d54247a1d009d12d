# NO3: `rollback` started code that had failed and never ran

Found by the tester of the operator's tools. `show` and `fleet` named that code too, and any later `set` tried it again.

**Cause.** Every command started from the log's latest deployment, though a change can fail in the replicas.

**Fix.** For a faulted strategy, commands start from the deployment that a replica has in force. An upgrade that follows a failed one keeps the code
to return to.

**Test.** `RollbackTest.codeThatFailedIsNeitherShownNorReturnedTo`. The first case, the tester's script, now passes.

**Cost.** `Books` has a new field in wire version 3.
