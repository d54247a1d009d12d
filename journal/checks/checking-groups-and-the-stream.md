# Checking groups and the stream

A model that wrote none of the code checked `70a36002` against [the promises](../../testing/promises.md), on real processes. Each scenario ran once, and no check, limit or seed was changed.

**No order was lost, repeated or reordered, and no position, listing, export or streamed event was found wrong.** No group passed a limit. Five of 61 runs failed, and broke P1, P9, S5, S7 and T2.
In one of them, a replace left more resting than the strategy had asked for.

| Options of `python3 -m tools.audit run` | Runs | Failed | Faults | Intents |
|---|---|---|---|---|
| `--short` | 30 | 2 | 98 | 437,119 |
| `--seeds 980001..980003 --operated 980101..980103 --grouped 980201..980203` | 9 | 0 | 49 | 170,827 |
| `--fix --seeds 980301..980303 --operated 980401..980402 --grouped 980501..980502`, and `--fix --seeds 960206..960206 --grouped 5..5` | 9 | 0 | 47 | 195,039 |
| `--storms 980601..980602`, and `--takeovers --only takeover-NAME` for `kill-north`, `isolate-north`, `mute-south` and `slow-south` | 6 | 1 | 21 | 54,908 |
| `--surprises --seeds 980701..980703 --storms 980801..980802` | 5 | 1 | 34 | 60,267 |
| `--fix --systematic --only 'late-reports-*'` | 2 | 1 | 3 | 26,778 |
| **In all** | **61** | **5** | **252** | **944,938** |

Faults are counted as the scenarios list them. The runs had 1,131 takeovers of a strategy and 98 of a login, 461 confirmed commands, 41 halts and 1,765,786 streamed events.
`python3 -m tools.peer` passed too, with 7 faults and 8,716 intents at QuickFIX's executor.

FIX seed 960206, which [had expired 11 intents at the open](checking-the-fix-release.md), passed. So did `--fix --grouped 5..5`, which had shown a wrong listing. A seed does not fix the scheduling, so one pass proves little.

## The machine

The check had a machine of 32 cores to itself, though failed runs were studied on it while others ran. The short set ran as in CI, mostly on 4 cores a lab, and took 378 s against the 326 s in `tools/check/seconds.json`.
At one look, its one Python process used a whole core while six of eight labs' cores stood nearly idle. So each later scenario had its own process and 8 cores, four at a time.

In 57 of the 61 runs some process waited 100 ms for a core, and P9 is judged less strictly around such waits. The host withheld 0.9% of the time on average, and 21% in the worst 2 s.

## What failed

| Run | Broke | What happened | Starved? |
|---|---|---|---|
| `storm-980801` with `--surprises` | P1 | A replace that asked for 10 shares to rest left 55 resting. | That played no part. |
| `takeover-slow-south` | P9 | 708 of 5,304 intents expired. The audit counts 292 breaches, and the lab 8. | Processes waited up to 0.37 s a second, but the link's delay explains it. |
| `all-members-kill`, `all-members-reboot` | S5 and S7, as the audit times them | In one run 1 strategy, and in the other 8, missed the 7 s to resume. The last traded 10.1 and 11.2 s after the restart, with no operator. | Yes. In the first, each worker waited almost 7 s for a core in 8 s. |
| FIX `late-reports-at-the-exchange` | P9, T2 | 29 intents waited too long, the first for 2.96 s. A strategy was shown `waiting` 90 times while it traded. This is the known issue LATEVENUE. | Processes waited up to 0.3 s a second, but the late reports explain it. |

**A correction crossed a replace.** Of an order for 100 shares, 90 had filled. The venue corrected that fill to 45, and its report took 200 ms. Meanwhile the strategy asked for 10 to rest at a new price.
A FIX replace names a total, so the gateway sent 100, and 55 rested. The books followed the venue, and the order never passed its first 100 shares.
The manual at this commit allowed only for a crossing fill, which leaves less resting.

**Busy strategies stayed on a slow login.** From 3.0 s, South's link to the venue took 700 ms more. A strategy's new orders follow its unanswered requests, and a busy one always has some, so new orders went to South's login for another 1.2 s.
South then dropped the connection and took the login again itself, over the same slow link, and later did so once more. North's healthy login got its first order of the fault at about 6.3 s.

**Catching up after all three members restarted was slow.** The log nodes took 4 s to start, and the workers then had 10 s of ticks to replay. The market makers fell furthest behind.
In a profile of one's replay, 37 of 41 samples were in `PacedStrategy.trade`, which scans the open orders, and 22 in `SortedRows.size`. Probably a market maker whose orders are all pending spends no token, and so scans them again and again.
No earlier commit was run, so whether this is new is unknown.

## Each promise

"Held" means that the audit judged it here and found no breach. "Not checked" means that only the simulator, its own tests or a run by hand cover it, and this check ran none of those.

| Group | Held | Broken | Not checked |
|---|---|---|---|
| The purpose | B1, B3 to B6, B11 | | B2, B7 to B10, B12 |
| The nine | P2 to P8 | P1, P9 | |
| At a FIX venue | F1 to F7 | | F8 to F10 |
| Orders and books | O2 to O4, O6 to O8, O14 | | O1, O5, O9 to O13, O15 |
| Groups and the firm | G1, G3, G5 | | G2, G4 |
| Survival | S1 to S4, S6, S16 | S5, S7 | S8 to S15 |
| Durability | D2, D6, D7, D9 | | D1, D3 to D5, D8, D10 |
| Halts | H1 to H6 | | H7 to H9 |
| Changes | C1, C2, C4, C6 to C8 | | C3, C5, C9 to C12 |
| Truthful answers | T3, T6 to T8, T10, T13 | T2 | T1, T4, T5, T9, T11, T12 |
| Access | | | A1 to A6 |
| Backup and tools | | | R1 to R8 |
| **Of 125** | **58** | **5** | **62** |

Some held only in part: see [the audit's limits](../../tools/audit/README.md#limits). Of T13, it checks that each outcome comes once and each order's fills in order, but not the order across a strategy's orders.
The sample is small, with two to four seeds of each kind and 5 of the 14 takeovers, one of them in the short set. The sweep, most systematic scenarios, separate machines and the reference load were not run.
