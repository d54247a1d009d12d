# NO32: `restore` took state that no twin had checked, and did not say so

Found by the tester of the operator's tools, with snapshots that were taken while South was down.

**Cause.** It spoke only if the very next snapshot of the copy was a checked one.

**Fix.** It speaks whenever the snapshot that it takes is unchecked, and names the newest checked one if there is one.

**Test.** `RestoreTest.aCopyWithNoCheckedSnapshotSaysSo`.

**Cost.** None.
