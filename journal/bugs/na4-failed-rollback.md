# NA4: a rollback that failed could not be repeated

Found by a tester, in an attempt on the fix of NO10. After an upgrade that kept the jar, a rollback failed in the replicas. Its repeat said that there
was no earlier code, and the strategy still ordered 100 for 1.

**Cause.** Log nodes forgot the earlier code as soon as a rollback was logged.

**Fix.** They keep it until the settings next change. After a rollback that worked, it equals the code in force, so a repeat changes nothing.

**Test.** `RollbackTest.aRollbackThatFailedCanBeRepeated`.

**Undone.** With the earlier code forgotten at a rollback, the test fails.

**Cost.** None.
