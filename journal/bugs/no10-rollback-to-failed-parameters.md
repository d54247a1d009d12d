# NO10: `rollback` started parameters that had failed

Found by the tester of the operator's tools, in an attempt on the fix of NO3. After a `set` that failed in the replicas and an upgrade, `rollback`
made the strategy order 104 shares for 1.

**Cause.** Log nodes kept the log's latest deployment as the one to return to. Only replicas know that a change failed.

**Fix.** An upgrade that follows a failed change names the code in force.

**Test.** `RollbackTest.parametersThatFailedAreNotReturnedTo`.

**Cost.** A field in the log's changes. A failed upgrade still takes the place of the version before it: after it, `rollback` has only the code in
force to return to.
