# LD3: a cluster that lost all its disks sent its order IDs again

A lead of the tester of the archives. A restored cluster lost its disks, kept its directory, and was restored again from the same backup: 360 of 1,463 IDs had
been sent before. A plain `deploy` on the empty disks repeated 381 of 1,623.

**Cause.** An order ID is made of the cluster's ID and a log position, and an empty log starts at 1. [OP5](op5-restore-reuses-ids.md) refused only the cluster
that the copy is of.

**Fix.** No node can know that an earlier log existed, so the directory that kept the ID remembers it. A command that deploys or changes a strategy leaves the file
`used-ID` there (`UseMark`). `restore`, `deploy` and `apply` refuse a cluster that has the file and no strategy, retired ones included. Each leader first commits,
since one that has just started shows no strategy either.

**Test.** `RestoreTest.aClusterThatLostAllItsDisksStartsNoStrategyUnderItsOldId`. On real processes both commands are now refused, and a new directory takes the restore with no ID repeated.

**Not taken.** A random part in each log's order IDs. It needs no file, but the ID's 20 characters are in use, and the exchange, the trail and `explain` all read them.

**Cost.** Wiping a test cluster's disks now takes a new `cluster configure` too. The guard is only as good as the directory: a copy from before the first
deployment, one that cannot be written, and a program that calls the API itself go without it.

**Left (NX3).** A tester repeated IDs in two more ways. A cluster that 0.2.0 filled has no file until its first deployment, change or `apply`, which
`aClusterThatAnOlderReleaseFilledIsKnownAsUsedToo` shows. And the guard asks whether all lanes are empty, so one lane that lost all three disks passes; that has no test.
