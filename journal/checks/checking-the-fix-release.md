# Checking the release with the FIX gateway

A model that wrote none of the runtime checked `e792e343` against [the promises](../../testing/promises.md), with seeds that had not been used. Each scenario ran once, on 8 cores of a
machine of 32 that had a load of 30 to 50. In 40 of the audit's 71 runs some process waited 100 ms for a core, and P9 is judged less strictly there.

**No order was lost, repeated or reordered, and no final position was wrong.** P9, S7, T2 and T6 were broken, mostly at a FIX venue.

| Set | Runs | Failed | Faults | Intents |
|---|---|---|---|---|
| Operated 960101 to 960105, random 960001 to 960010 | 15 | 0 | 92 | 210,939 |
| 20 of the 298 systematic scenarios | 20 | 0 | 24 | 146,161 |
| Stories of late reports and sick leaders | 12 | 2 | 33 | 66,759 |
| At a FIX venue: operated 960301 to 960305, random 960201 to 960210 | 15 | 6 | 81 | 273,453 |
| At a FIX venue: storms 960401 to 960409 | 9 | 1 | 73 | 156,986 |
| **The audit in all** | **71** | **9** | **303** | **854,298** |
| The simulator, seeds 970001 to 971500 | 1,500 | 0 | 27,070 | 640,729 accepted orders |

The simulator's faults include operators' commands. The audit's operators had 387 commands confirmed, and gave 42 halts. Nine scripts that had each shown a bug of the last release passed.
So did the loss of the feed at both sites: 775 quotes rested at the cut, and none 1.5 s later.

## What failed

| Run | Broke | What happened | Cause |
|---|---|---|---|
| FIX `random-960201` | P9, S7, T2 | The venue was out of reach for 4.8 s. After it, the feed's lag grew to 5.4 s, and nothing traded for 9 s with no fault left. 1,348 intents expired beside a healthy way. | By the orders' ages, the new data login passed about 19,000 of 40,000 ticks a second, and it was kept until it caught up. Whether the gateway, the test venue or the machine set that rate is unknown. |
| FIX `random-960209` | P9 | For the last 10 s, with no fault, one market maker's orders took about 430 ms and the others' 20 ms. 129 of its intents expired. | Perhaps its queue at the gateway, which never drained. Not proven. |
| FIX `random-960206` | P9 | 11 intents expired half a second after the open, before any fault. | Perhaps cold code on a busy machine. Not proven. |
| FIX `operated-960304`, `random-960202`, `random-960208` | T6 | `positions` gave too low an age, at worst 0.6 s for rows that were 5 s old. Each answer did say that it was incomplete. | Each came from a site or worker that was cut off or catching up. |
| FIX `storm-960403` | P9 | Both sites died in turn. A desk that had just restarted showed the outage at once, but raised its alert after 2.85 s. | See [the alerts](../alerts.md). |
| `late-reports-on-slow-links` | P9, T2 | With both sites 2 s from the exchange, four strategies sent nothing for 3.2 s. The status mostly said `trading`, and no alert said otherwise. | The feed counted as silent by fits, so orders were denied. |
| `sick-leader-in-a-split-200ms` | P9 | 196 intents expired. | The known issue FAR |

The breaches of T2 are read from the desks' answers. The audit's own check of the status passed them.

**A witness with 100 Mbit/s** cannot carry 2,000,000 ticks a second. The status now says so from the start, which was the fix. When North died all the same, 27,886 of 52,399 intents expired, and hedges waited up to 11 s.
That run had 8 cores and was overloaded before the fault. On 16 cores, 23,076 of 54,162 expired and hedges waited 5.9 s. The lab counts both as breaches of P9, since it takes that link for healthy. Safety held in both.

## After three fixes

Each of these ran once more. A seed does not fix the scheduling, so one pass proves little.

| Run | Commit | Result |
|---|---|---|
| `late-reports-on-slow-links`, `late-reports-at-the-exchange` | `03a79993` | Passed |
| `storm-960403`, FIX `random-960208` | `3c99bb61` | Passed |
| FIX `operated-960304`, `random-960202` | `3c99bb61` | **Still break T6**, in 11 and 70 listings of a strategy. When a desk falls back on the workers' last view, the age starts anew: 2.0 s in one answer, and 1.0 s a second later. |

The rest of this page is about `e792e343`.

## Each promise

"Held" means that the audit, the simulator or one of those scripts judged it here and found no breach. "Not checked" means that only its own tests in CI cover it.

| Group | Held | Broken | Not checked |
|---|---|---|---|
| The purpose | B1 to B7, B11 | | B8 to B10, B12 |
| The nine | P1 to P8 | P9 | |
| At a FIX venue | F1 to F7 | | |
| Orders and books | O1 to O8, O12, O13 | | O9 to O11 |
| Survival | S1 to S6, S8, S16 | S7 | S9 to S15 |
| Durability | D1, D2, D6, D7, D9 | | D3 to D5, D8, D10 |
| Halts | H1 to H6 | | H7 to H9 |
| Changes | C1, C2, C4, C6 to C8, C11 | | C3, C5, C9, C10, C12 |
| Truthful answers | T1, T3, T7, T8, T10 | T2, T6 | T4, T5, T9, T11, T12 |
| Access | | | A1 to A6 |
| Backup and tools | | | R1 to R8 |
| **Of 114** | **64** | **4** | **46** |

Some held only in part. The audit does not model O6's limit on a position's value, D7's jars and denials, or F2's alert.
The sweep, the run on separate machines and the reference load were not repeated. The checks for a FIX venue are new, and [six were corrected](../changed-tests.md) after they had failed runs.
A later review found five of those weaker than their promises, so F4 to F6, and T6 at that venue, are shown only loosely.
