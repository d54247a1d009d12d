# A restore loosened a limit that a split had converted

**Found by** a model reading the manual's caveats.

**Seen.** After a 1:10 split and a restore, a limit of 200 old shares allowed 200 new ones.

**Cause.** The converted limits were in the books, which a restore leaves out.

**Fix.** The saved state has them, and a split after the snapshot converts them too.

**Test.** `ContractsTest.aRestoreKeepsLimitsAsSplitsBeforeAndAfterItsSnapshotLeftThem`.

**Cost.** None.
