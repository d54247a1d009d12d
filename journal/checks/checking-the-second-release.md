# Checking the second release

The audit, the sweep and new simulator seeds ran on the main line while it changed, on virtual machines of 8 cores (AMD EPYC), one cluster
to a machine. Two clusters on one such machine added up to 370 ms to p99, and one added about 9 ms. [Judging P9](../judging-p9.md) describes the judge.

## What the checks found in the product

| Found by | Fault | State |
|---|---|---|
| `slow-disk-south.log` | A member whose syncs took 700 ms stood for election and was waited for. Its lane stood still for 2 s, and 241 intents expired. | Mended: "Do not wait for a candidate whose disk is slow" |
| The sweep | With the witness 150 ms away, a failover took 682 ms, and 48 intents expired. | Now 413 ms, and none expires |
| The sweep | Emitters went back to a part that hiccuped twice a second, so p99 was 30 to 60 ms too high. | Mended by the back-off |
| Polling the desks | When several nodes fell silent at once, the status or the alert came after 2.3 to 2.8 s. | Mended. Surveys waited for each silent node. |
| The maintained set | `maintenance end` waited for every emitter to go home, which a slower home never earns. | Mended |
| Separate machines | With one log disk at 100 operations a second, 4,320 of 192,076 intents expired. | Not seen again once ticks were packed for the witness. The cause is not proven: in later runs the witness's 2 cores were nearly full. |
| 6 seeds of 10,000 | A restarted worker never got a lease. | Mended. It took a confirmation meant for its earlier life. |
| 4 seeds of 11,000 | A `rebuild` after a dropped log left no state to run. | Mended, but see the last campaign |
| Running the demo | It crashed at once, since its scenario had moved. | Mended |

The first needed a real machine's noise: it began with a short stall that the scenario did not contain.

## What was wrong in the checks

Most failures of the first campaigns were the audit's own. It did not know that a desk signs as `NAME via admin`, that `set-positions` revises a
strategy, or that `rollback` changes parameters. It read explanations that an earlier run had left. Each was mended without touching a limit.

Four runs on separate machines were lost, because a fixed timetable started the next cluster while the last one's log was still being copied. They
have no verdict and are not in the table below.

## The sweep

All 329 cases ran once on `87b1122`, and 306 kept every limit. P1 to P9 held in all. No intent expired, except where the feed was up to 1 s late at both
sites, which leaves no healthy way. The median case was 0.3 ms below the best way's p99, after taking off a median of 8.5 ms for the machine.

| Missed | Cases |
|---|---|
| No wait over 250 ms | `log-to-worker-steady-100ms` (396 ms), `site-to-other-steady-300ms` (274 ms), and `witness-150ms-away` (293 ms more than its slow way explains) |
| p99 within 5 ms, by over 10 ms | `exchange-to-both-rising` (94 ms), `process-of-log-fitful-50ms` (26), `site-to-other-rising` (22), and four more of 11 to 15 |
| p99 within 5 ms, by 5 to 10 ms | 13 cases. That is near these machines' noise, but none of the 65 cases that slow only the witness missed. |

The causes of these were not found. The worst five were not repeated at the reference load.

## Separate machines

The reference load with default settings, on 12 machines: 4 workers of 4 cores and a log node of 8 at each site, a witness of 2 and an exchange of 6. Idle
round trips were 3.6 ms between the sites, 2.7 to 4.0 ms to the exchange and about 3 ms inside a site; the witness was set 10 ms away. The network is a tunnel in
software that [stalls busy links](../many-machines.md#stalls-of-150-ms-were-the-networks), and sets these tails. Loss and the slow disk lasted 50 s. Waits are in ms.

| Fault | Commit | Expired of 192,100 | p50 | p99 | Longest | Changes of emitter |
|---|---|---|---|---|---|---|
| None | `a5b59eb` | 0 | 9.4 | 34 | 255 | 1,795 |
| | `ab24599` | 0 | 9.2 | 31 | 266 | 1,506 |
| | `dbb8d5d` | 0 | 8.9 | 38 | 238 | 932 |
| 2% loss between the sites | `0dec4f9` | 0 | 11.5 | 74 | 301 | 3,152 |
| | `25aad62` | 0 | 9.5 | 24 | 215 | 788 |
| | `e629d97` | 0 | 8.9 | 32 | 213 | 1,177 |
| A log disk at 100 operations a second | `0dec4f9` | **4,320** | 35 | never sent | | 494 |
| | `87b1122` | 0 | 19.4 | 71 | 289 | 394 |
| | `988d41f` | 0 | 20.4 | 94 | 272 | 406 |
| North loses power at the peak | `9229ac8` | 0 | 17.6 | 64 | 253 | 724 |
| | `0dec4f9` | 0 | 15.6 | 51 | 186 | 1,098 |
| | `dbb8d5d` | 0 | 16.4 | 122 | 205 | 675 |

Emitters still move hundreds of times with no fault. Whether each move paid is unknown, since nothing records what staying would have cost. In the
first run, no 5 s span without a move had a wait over 36 ms, and every span with a wait over 100 ms had moves.

Each run is of the main line at its time, so the three of a kind are not repeats of one commit.

**Power cuts.** On `988d41f`, with all writes through the page cache, operators gave 285 commands while each site, the witness and the exchange lost power in turn,
and then all three members at once. Both checkers passed the 150,805 intents, once the audit knew that a retired strategy has nothing to roll back to. At each of six restarts the member
came back with all that had been committed. `tools/power-loss/check.py` still printed FAILED for them, because it also expects every strategy to trade again, and
the operators had retired some.

## The last campaign

| On `988d41f` | Result |
|---|---|
| The audit: 114 systematic and short scenarios, 27 random and 28 operated | 168 of 169 passed, over 1,757,988 intents, 4,270 takeovers and 947 confirmed commands. In `maintained-north.worker2` one intent expired while the machine was starved by the restart. |
| Seeds 2000001 to 2050000 | 14 failed, all by making no progress, and none by a wrong order. In seven a strategy stayed suspended with no state to restore. |
| Seeds 808162, 820062 and 822073 | Held. Their histories have shifted since they found a fault, so that says little. |

Seeds 1609861 (on `25aad62`) and 1707160 (on `dbb8d5d`) broke P4: a replica took up its twin's spoiled state during a rebuild.

108 of the 169 audit runs had a starved process at some time, mostly while a node started, so P9 was judged less strictly there than in the sweep, where 9 of 329 had.
On 2 slow cores the short audit's `all-members-kill` and `all-members-reboot` miss the time to resume: trading is back after 15 to 20 s, where
the first release took 11 s.

| On `30d2f0f`, after the last fixes | Result |
|---|---|
| Seeds 3000001 to 3050400 | All 50,400 held. |
| The 14 seeds above, the two that broke P4, and the three old ones | 18 held. **2040070 still fails:** a strategy whose hashes differ stays suspended. |
| The audit: 11 systematic, 8 short, 9 random and 5 operated scenarios | All 33 passed. |

The sweep and the runs on separate machines were not repeated on it. One way to break P4 [remains open](../retention.md#a-spoiled-replica-that-was-trusted-alone), and no
seed of these reached it.

## Promises that the audit did not check

A model that wrote none of the runtime compared the design's, the README's and the manual's promises with the audit. Seven had no independent check, and now have one with a planted breach.

| Promise | What could have passed |
|---|---|
| A cancelled intent is *reported* | A cancellation that only the log knew of |
| Linked legs share one fate | A second leg sent without its first |
| An epoch is a grant in the log | A site that used the other's grant, if the other never did |
| Replicas equal a replay | Twins that went wrong together. Only the lab compared them. |
| Nothing committed is lost | A lost tail that held no order |
| A late strategy waits for its emitter | Intents that expire while it loads |
| A stopped strategy is not shown as trading | A desk that said so after a confirmed `pause` |

The [audit's page](../../tools/audit/README.md#what-is-promised-and-how-it-is-checked) lists what is left to other layers.

## The final audit

It ran on `9b007af0`, after which no product code changed, on four virtual machines of 8 cores. Time allowed 107 scenarios, about a quarter of the set that was drawn:
84 systematic, 4 maintained, 8 random and 11 operated, the last two kinds from new seeds. No scenario of the sweep or of the rebuilt set was among them.

**106 passed,** and the runs had 984,743 intents, 2,525 takeovers and 417 confirmed commands in all. 48 had a starved process at some time, so P9 was judged less strictly there.

**`operated-9017` failed** the audit's checks of P7 and of the halt, on one order. The lab's own checker passed it. The order was caused 34 ms before South was isolated for 6 s, and arrived 115 ms
after the link healed, where the audit allows 100 ms. The exchange refused it for its epoch, and it was cancelled unsent, so it never traded. Another order from just before the isolation arrived
58 ms sooner. Most likely the link held both and a starved machine delivered them late, but the records show only arrivals. The limit was not changed, and the run was not repeated.

An earlier 30 scenarios on `75336ff1` all passed. None of the seven new checks found a breach in either campaign.

Of 50,000 new seeds of the simulator on the same commit, one failed: 3132871 made no progress to trading. It is not mended.
