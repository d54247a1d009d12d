# Each promise's verdict at `bc54f36f`

A model that wrote no product code chose the scenarios and ran them, on real processes and new seeds, as four streams of 8 cores for 15 minutes. Each ran once, and no check, limit or seed was changed afterwards.
[A later check](checking-every-promise.md) followed the fixes.

**In the runs that were judged, no order, tick or confirmed signal was lost, repeated or reordered, and no position was wrong. The check does not pass:** C2, H7, P9, R4 and S7 were broken.

| Options of `python3 -m tools.audit run`, or another tool | Runs | Failed |
|---|---|---|
| `--probed --seeds 997001..997002 --operated 997011..997013` | 5 | 0 |
| `--surges 997021..997021 --grouped 997025..997025`, `--systematic --only guest-north-then-halted` | 3 | 0 |
| `--fix --itch --operated 997055..997056 --grouped 997058..997058` | 3 | 1 |
| `--heavy-storms 997041..997041` | 1 | 1 |
| `--heavy-storms 997042..997046`, the last with `--surprises` | 5 | [See below](#the-million-orders) |
| `tools.peer.instruments 997071`, `tools.peer.storm 997061`, `tools.peer` | 3 | 0 |
| `tools.drill.changes upgrade --fix` and `grow`, with a timeout of 200 ms and waits of up to 400 ms, where the defaults are 40 and 100 | 2 | 1 |

The first twelve runs had 445,304 intents, 102 faults, 320 takeovers of a strategy and 69 of a login, 42,565 confirmed signals, 373 manual orders and 703,193 streamed events. In each, some process waited 100 ms for a core.

## What failed

| Promise | Run | Breach | Cause, as far as the record shows |
|---|---|---|---|
| C2, H7 | 997055 | `halt Rogue-late` exited with 2 and "no strategy is named Rogue-late", yet the halt is in the log. | The strategy was deployed during the 6.5 s that the command took. |
| R4 | `upgrade --fix` | 19 of 50,844 requests expired as `south.log` went through maintenance, and one waited 935 ms. | The test venue dropped the moved login's first two logons, and each retry came 0.4 s later. `maintenance begin` had succeeded before the login was back. |
| P9 | 997041 | Seven times, a strategy had no alert 2 s into an outage. | In the first, both logins' site was cut from the venue. The status said so 2.0 s after the cut, and the alert 0.2 s later. |
| P9, S7 | 997055 | 18 breaches of the rule that trading resumes, and too few cores to judge 10,584 of 12,197 intents. | The run was starved, and an order waited 19 s after the last fault. Why that lasts so long is not known. [990125](checking-inputs-and-venues.md) failed alike. |

## The million orders

In five of the six heavy storms, the lab ended before the test venue had written its tables, so neither checker could run.
So a million FIX orders under 300 faults are **not shown**. The judged runs had 220,803 requests at a FIX venue, under 73 faults.

## Verdicts

| Verdict | Promises |
|---|---|
| Broken | P9, S7, H7, C2, R4 |
| Held | B1, B3 to B6, B11, P1 to P8, F1 to F7, F11, F13, O2 to O4, O6 to O8, N3, I1 to I3, I5, I6, G1, G3, G5, S1, S2, S6, S18, H1, H2, H4, H5, C1, C4, C6 to C8, C14, M1, M2, T2, T6 to T8, T10, T13 |
| Held in the part that ran | N1 (prices and profits, but no limit), N2 and C13 (a site was killed during each command, but both got through), H10 (no order after a confirmed halt), R5 (the hashes after a change of lanes), R9 (the drill's steps, but not its last replay) |
| No breach, but nobody confirmed that these seeds drew the case | I4, S3, S4, S5, S16, D2, D9, H3, H6, C11, T3 |
| Not checked here, and left to the tests and the simulator | B2, B7 to B10, B12, F8 to F10, F12, F14, F15, O1, O5, O9 to O15, N4, I7, G2, G4, S8 to S15, S17, D1, D3 to D8, D10, H8, H9, C3, C5, C9, C10, C12, T1, T4, T5, T9, T11, T12, A1 to A6, R1 to R3, R6 to R8, R10 |

## Found by hand before that commit

| Find | State |
|---|---|
| A desk died between the two steps of a split. The next day's positions were a quarter of the truth, with the status READY. | Fixed, and tried again |
| `split 1:40`, corrected to `40:1`, left 0 shares in place of 400. | Fixed, and tried again |
| A truncated file of shared classes crashed `halt`. | Fixed, and tried again |
| A `flatten` whose desk died logged its pause twice (`--fix --itch --operated 996055..996055`). | Fixed, and not tried again |
| A timer's orders are sent and filled all night, while the status says that the strategy waits for the open. | Kept, since orders for the open need it |
| After a rename, `export ticks` writes one symbol under two tickers. `explain` shows a manual order's stored price under its cause. `subscribe` takes a delisted symbol without a word. | Reported, and not tried again |

## Two checks that a starved machine had misled

- **P7** took an order's arrival for the time of its sending. Six orders came 0.25 s behind their fence while the shaper waited for a core, and the exchange refused them as too late.
  Both checkers now take off the measured waits of the shaper and the exchange, as the lab did at a FIX venue. That is looser on a starved machine. The sender's waits excuse nothing, and the simulator judges the instant of sending.
- **The stream's reader** hung up after 1 s of silence, where the manual says 3 s. At desks that waited 25 of 40 s for a core, it got its first row after 31 s and ended 5 s behind. It now waits 3 s.
