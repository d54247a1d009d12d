# NO40, NO41: files that lacked a part were taken as whole

Found by the tester of operations. `log verify` called a copy sound that lacked one lane's directory. `explain` exited with 2, "no such order",
for an accepted order beyond the end of the files that it read.

**Cause.** The check knew only the directories that it found. `explain` did not tell an order that the files rule out from one that they do not reach.

**Fix.** A lane that is in one of a log node's two directories is `MISSING` from the other. From files, `explain` exits with 1 for a position beyond their end
or a lane that they lack, and also if no node answers and this machine has no record.

**Test.** `VerificationTest.aLanesLostDirectoryIsMissed`, `AuditTrailTest.filesDoNotDenyAnOrderBeyondTheirEnd`.

**Cost.** None. A lane that is gone from both directories goes unnoticed, since they do not say which lanes their node has.
