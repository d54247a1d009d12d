# The disk holds most of what is above the floor

**Problem.** With threads on their own cores, the two disk stages were about 70% of an order's time above the links, at p50 and at
p99. The floor counts one sync of an idle disk. In the lab four log writers, the witness, the exchange and eight snapshot writers
share one disk.

| Write and sync of one block, p50 / p99 in µs | Family 26 | Family 25 |
|---|---|---|
| One writer | 72 / 177 | 171 / 311 |
| Four writers | 150 to 200 / 320 to 376 | 293 / 552 |

A batch also waits for the sync in progress, so it sees about one and a half syncs. An order then waits for the slower of two sites.

| Tried | Result | Kept |
|---|---|---|
| Feed batches of 50, 100, 170 and 250 µs | p50 2,539, 2,578, 2,605 and 2,558 µs: fewer syncs are quicker, but a tick waits longer for its batch | 100 µs |
| Snapshots written in pieces of 64 KiB | A sync no longer waits behind a megabyte | Yes |
| The exchange syncs its journal every 5 ms at most, but a fence at once | With 10 ms, -12 µs at p50 and -57 µs at p90 | Yes, at 5 ms |

Later designs are in [sync-designs.md](sync-designs.md).

**Not built.**

| Design | Why not |
|---|---|
| The follower syncs the ticks from its own feed, a millisecond before the leader's batch comes | The order of entries must be durable too, so it would have to be agreed ahead. It removes only the wait for the slower site: 20 to 60 µs at p50, and 200 µs at p99. |
| Strategies run ahead of the commit, and only batches that cause an intent are synced at once | It needs a rollback of every replica at each change of leader, for about 100 µs. |
| One file for all the lanes of a node | It halves the writers on the lab's disk, and ties the lanes' failures together. Real sites do not share a disk. |
