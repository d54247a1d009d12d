# LD3, NX3: a cluster that lost all its disks sent its order IDs again

A lead of the tester of the archives. A restored cluster lost its disks, kept its directory, and was restored again from the same backup: 360 of 1,463 IDs had
been sent before. A plain `deploy` on the empty disks repeated 381 of 1,623.

**Cause.** An order ID was made of the cluster's ID, a lane, a strategy's number and a log position. The first is kept in the directory, and an empty log repeats the
others. [OP5](op5-restore-reuses-ids.md) refused only the cluster that the copy is of.

**First fix, withdrawn.** The commands left a mark in the directory, and refused an empty cluster that had it. A tester got past it (NX3) with a cluster that 0.2.0 had
filled, and with one emptied lane. The API and a first `deploy` whose answer was lost left no mark either.

**Fix.** The desk draws a *series* for each deployment, and that takes the place of the cluster's ID in the first five characters. It is part of the `Deployment`, so the log, the
snapshots and the trail all hold it, and each fence names it to the venue. Strategies of earlier releases have none, and keep their IDs and the bytes that replicas hash.

**Test.** `RestoreTest.aClusterThatLostAllItsDisksRepeatsNoOrderId` fails without the draw, and `MatchingTest.anOrderIdStartsWithTheSeriesThatTheFenceNamed` if the exchange ignores it.
On real processes no ID was repeated, in one run each: by `restore` or `deploy` on emptied disks, or after one lane was emptied, with a new exchange or the old one.

| Not taken | Why |
|---|---|
| Asking the exchange | A new session at the venue knows no old ID, and that is how a lost cluster starts again. |
| Starting a log at a position taken from the clock | The log, the archive and the trail all take a missing position for a loss. |
| Spare bits of the 64-bit ID | Ten years of positions leave about nine. |

**Cost.** As with a new cluster's ID, uniqueness is a matter of chance: a new strategy has the series of the lost one of its number once in 916 million times. One cluster's IDs no longer
share a prefix. If a gap in the trail hides a strategy's deployment and all its changes, its prefix is unknown like its name: `export --partial` prints `?????`, and `explain` cannot check it.
The simulator and the lab deploy without a desk, so their strategies have no series.
