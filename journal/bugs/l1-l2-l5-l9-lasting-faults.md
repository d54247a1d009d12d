# L1, L2, L5, L9, EM9: two sound members elected nobody

Found by a review. One member had a fault that lasted, and the two others never committed.

| | Cause | Fix |
|---|---|---|
| L1 | A candidate waited for the vote of a member whose disk hung. | A stalled member does not stand, and nobody counts on its vote. |
| L2 | A leader whose disk hung could hand over only to a site that was up to date. | After 1 s it steps down, if the witness can elect the other site. |
| L5, L9 | A sound site yielded to one that could not win: slow and cut from the witness, or without room. | A site yields only to one that says that it can be elected. |
| EM9 | With a slow link between the sites, each judged the other late against a witness that came and went. The verdict changed faster than an election could end. | A member that has lapsed in the last second is no measure. |

**Test.** `LastingFaultsTest` has the review's five cases, and `SlowWitnessTest` has EM9. Each fails before the fix; EM9 sent no order in 5 s, and had passed term 100.
`AilingMemberTest` draws lasting faults for one member on 101 seeds, of which 2 fail before the fix. On real processes, with a disk made to hang,
the review's scripts for L1 and L2 now trade on.

**Cost.** Two flags in the heartbeat.
