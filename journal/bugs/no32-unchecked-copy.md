# NO32: `restore` took state that no twin had checked, and did not say so

Found by the tester of the operator's tools, with snapshots that were taken while South was down.

**Cause.** It spoke only if the very next snapshot of the copy was a checked one.

**Fix.** It speaks whenever the snapshot that it takes is unchecked, and names the newest checked one if there is one.

Two leads of the same tester are closed with it. A snapshot with a damaged header was skipped in silence; it is now named, and a strategy with no other is refused.
Only the first copy of a data set was tried; now each is.

**Test.** `RestoreTest.aCopyWithNoCheckedSnapshotSaysSo`, which fails if it speaks only when the copy has a checked one. For the leads, `strategyGoesOnWithItsStateAndTheVenuesPositions`.

**Cost.** None.
