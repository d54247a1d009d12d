# Each promise's verdict at `de957c56`

A model that wrote no product code chose the scenarios and ran them on real processes, in a fresh clone. They ran for 23 minutes, as three streams of 12, 10 and 10 cores. The host withheld 550 s of CPU time.
The drawn scenarios had new seeds. Each ran once, and no check, limit or seed was changed afterwards.

**No order, tick or confirmed signal was lost, repeated or reordered, and no position was wrong. The check does not pass.** Four of six heavy storms broke P9, one of them also failed the lab's check of P7, and a drill missed R4's 100 ms.

| Options of `python3 -m tools.audit run`, or another tool | Runs | Failed |
|---|---|---|
| `--heavy-storms 999041..999046` | 6 | 4 |
| `--probed --seeds 999001..999002 --operated 999011..999013` | 5 | 0 |
| `--surges 999021..999021 --grouped 999025..999025` | 2 | 0 |
| `--fix --itch --operated 999055..999057 --grouped 999058..999058` | 4 | 0 |
| `--surprises --storms 999091..999091` | 1 | 0 |
| `--systematic --only` with `guest-south-then-halted`, `all-members-reboot`, `wipe-north`, `cut-north-and-south`, `halted-north-as-minority-then-wipe`, `maintained-south.log`, `site-gone-south`, `halt-and-cancel-all`, `kill-witness` and `clock-jump-north` | 10 | 0 |
| `tools.peer`, `tools.peer.storm 999061`, `tools.peer.instruments 999071`, `tools.peer.firm 999081` | 4 | 0 |
| `tools.drill.changes upgrade`, `upgrade --fix` and `grow`, with the default limits. The longest waits were 61, 84 and 126 ms. | 3 | 1 |

Apart from the heavy storms, the audit's 22 runs had 341,379 intents, 86 faults, 498 takeovers of a strategy and 23 of a login, 298 confirmed commands, 66,904 confirmed signals and 494 manual orders.
In 15 of them, and in every heavy storm, some process waited 100 ms for a core.

## The million orders

In the heavy storms, the FIX venue took **1,063,261 requests under 317 faults**, with 339 takeovers of a login. By its own record, both checkers found none lost, repeated or reordered, and no position wrong.
Of the 1,295,017 intents, 178,058 were cancelled unsent. Faults follow each other within 2.5 s there, so most of those had no healthy way.

## What failed

None of these is fixed, and none has a test of its own.

| Promise | Run | Breach | Cause, as far as the record shows |
|---|---|---|---|
| P9 | 999044 | The lab found 2,660 breaches after the last fault, a kill of the venue. Intents of all strategies kept expiring until the close, 5 s after the logins were back. | The strategies made about 3,800 intents a second, where 1,357 were planned. The gateway wrote in bursts, the venue read each within 70 ms, and emitters gave up their rights about once a second. No process waited for a core for over a seventh of that time. The root is not known. The earlier check's 997055 also stayed slow after its last fault. |
| P9 | 999043 | The lab found 15 expired intents of one market maker, while South was healthy and held both logins. | Its orders rested on both logins, and it stayed 0.44 s behind. A strategy waits for its answers before each change of login, which probably kept it from catching up. |
| P9 | 999042 | The lab found 45 breaches, from 1.5 s after North was paused. | South's worker had just restarted. It was granted its strategies in turn, and the last two 2.1 s after the pause. |
| P9 | 999041, 999043 | The audit found 44 and 14 expired intents of three hedgers, after one site's link to the venue was delayed. | In the two that were traced, a cancel had followed its order onto the slow login. The gateway gave that login up, and the strategy waited for the takeover. [The guarantees](../../docs/guarantees.md#at-a-fix-venue) name that wait, but for a delay the audit allows only the delay. |
| P7 | 999041 | The lab found 104 orders that arrived up to 659 ms old, with a limit of 500 ms. | The tap shows each written by 438 ms, in a burst that the venue read 0.23 s later. The lab goes by the arrival. By the tap, which the audit uses, no order of the run was written late. |
| R4 | `grow` | 15 of 20,045 requests waited over 100 ms as the witness's maintenance ended. None expired. | Not known |

The two checkers agree on none of these. The audit gives a part 7 s to recover from a fault, which is seldom over in a storm, so it demanded P9 of only 19,892 of the storms' intents.

## Verdicts

| Verdict | Promises |
|---|---|
| Broken | P9 at a FIX venue; R4 (its delay, in `grow` only) |
| Broken by [a known issue](../../README.md#known-issues) that this check's review found | S16. The runs' own jumps of the clock, at the simulated exchange, changed no order. |
| Held by the time of each write, and failed once by the time of arrival | P7, F5 |
| Held | B1, B3 to B6, B11, P1 to P6, P8, P9 at the simulated exchange, F1 to F4, F6, F7, F11, F13, O2 to O4, O6 to O8, N3, I1 to I3, I5, I6, G1, G3, G5, S1 to S7, S18, D2, D9, H1 to H6, C1, C2, C4, C6 to C8, C11, C14, M1, M2, T2, T6 to T8, T10, T13, R9 |
| Held in the part that ran | N1 (prices and profits, but no limit), N2 and C13 (one split, and changes of lanes in two runs), O14 and F12 (one storm), H7 (true answers), H10 (no order after a confirmed halt), R5 (the upgrade drills' replays) |
| No breach, but nobody confirmed that these seeds drew the case | I4, T3, F14, D6 |
| Not checked here, and left to the tests and the simulator | B2, B7 to B10, B12, F8 to F10, F15, O1, O5, O9 to O13, O15, N4, I7, G2, G4, S8 to S15, S17, D1, D3 to D5, D7, D8, D10, H8, H9, C3, C5, C9, C10, C12, T1, T4, T5, T9, T11, T12, A1 to A6, R1 to R3, R6 to R8, R10 |

No scenario aimed at the README's other known issues.

## The rehearsal

These ran an hour earlier at `350eaa08`, on 10 cores of a busy machine.

| Run | Result |
|---|---|
| `--heavy-storms 998011..998011`, `--probed --operated 998021..998021`, `tools.peer`, `tools.peer.instruments 998031` | All passed. |
| `--fix --itch --operated 998001..998002` | The second failed I1, through [a wrong check](../changed-tests.md#a-deployment-while-the-venue-is-down). |
| The drills `upgrade --fix` and `grow` | Both failed. 24 requests and 1 waited over 100 ms, for at most 115 and 104, all around a worker's maintenance. None expired. |

[The earlier check](checking-an-earlier-build.md), at `bc54f36f`, broke C2, H7, P9, R4 and S7. Its wrong answer to a halt, its late alerts and its expiries in an upgrade did not come back.
