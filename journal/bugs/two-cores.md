# The tests on 2 cores

Every Maven test of `463a92aa` ran once under `taskset` on 2 cores, module by module, on a busy machine whose other work could use those cores too.
Of 3,049 tests, two failed. The modules took 110 minutes in all, 83 of them in `cli` and `sim`.

| Test | Cause | Cure |
|---|---|---|
| `DashboardRestraintsTest` | The product: [one halt under two IDs](se8-one-halt-with-two-ids.md) | A new halt keeps its ID. |
| `DashboardTest` | The test. It looked for one strategy among the cancelled intents, of which the page lists the oldest 100. Over 100 of the others' had expired before. | It first raises every age limit and acknowledges those. No assertion changed. |

Each has passed once since, `DashboardTest` on 2 cores.

`BigSnapshotsCheck` ran once and **failed**, but not on the 16 quiet cores that it needs: it shared 20, at a load of 50 to 70. P1 to P8 held. P9 broke, 855 of 75,000 intents expired, and emitters changed 8 times.
Its limit on stalls was not judged, since the run's verdict comes first.
