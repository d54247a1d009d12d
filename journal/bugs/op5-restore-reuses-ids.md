# OP5: `restore` reused order IDs

Found by a review. 68 of 1,121 order IDs were used twice after the documented steps.

**Cause.** `configure` keeps the ID of a cluster directory that still exists, and `restore` never compared it with the copy's.

**Fix.** `restore` refuses the copy's own cluster, and says how to make a new one. A dry run may still check a copy there.

Since [each deployment draws its own prefix](ld3-empty-disks-reuse-ids.md), the refusal only keeps the old nodes and files apart from the new.

**Test.** `RestoreTest.restraintsComeBackAndTheOldClusterIsRefused`. The first case, `restore-reuses-ids.sh`, now passes.

**Undone.** Without the comparison, the test fails: `restore` into the old cluster exits with 0.

**Cost.** None.
