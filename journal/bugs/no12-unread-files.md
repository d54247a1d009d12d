# NO12: maintenance let the last sound copy of a data set go

Found by the tester of the operator's tools. Four bytes of a 400 MB data set rotted at North. Ten seconds later South was "safe to stop", and was replaced.

**Cause.** `maintenance begin` started a pass over the files at 4 MiB a second, and did not wait for it. The trail was checked at one volume a look.

**Fix.** A requested pass reads jars, data sets and the trail in steps of 32 MiB, and `begin` waits for its end. A repeated request goes on with the pass, and a finished one holds for ten times as long as it took.
So a large archive can be read over several commands, and once for a round of restarts.

**Test.** `SecondCopyScriptsTest.readBackEndsOnlyOnceRotInTheTrailAndInALargeDataSetIsFound`.

**Cost.** `maintenance begin` of a log node or the witness takes as long as reading those files, and the trail grows for good. Archived segments are [read back too](ar3-ar4-archived-segments.md).
