# NO42: a setting after a failed rollback lost the way back

Found by the tester of operations, in an attempt on the fix of NA4. A rollback of parameters failed, and a limit was set. The repeated rollback exited with 0,
said that there was no earlier code, and left the bad parameters.

**Cause.** Log nodes forget the earlier code at the first revision after a rollback. They cannot tell whether that rollback failed.

**Fix.** A revision that follows a failed change names the code in force, as an upgrade does, and the earlier code then stays. Either names it only
if it differs from the log's, since it can double the size of the entry.

**Test.** `RollbackTest.aRollbackThatFailedCanBeRepeatedAfterASetting`.

**Cost.** One flag in a strategy's description.
