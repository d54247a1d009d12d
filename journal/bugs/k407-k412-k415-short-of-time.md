# K407 and K412 to K415: waits and expiries for want of CPU time

**Found by** the project's own drills and benchmarks, before this round. **None is fixed, and no fix was tried in this round.** No quiet machine was at hand, so none was measured again.

Each test shows what the product does when a part is slow. The simulator has no compiler and no scheduler, so the test makes the part slow. A cure that only warms the code would not make it pass.

| ID | What is known of the cause | Marked test |
|---|---|---|
| K407 | A lane is handed to a restarted log node whose code for leading is cold. [Three parts of that were cured](../moving-a-login.md), and a rehearsal of a whole term is the next thing to try. The waits around a witness's or a worker's maintenance were not traced. | `ColdCodeTest.noOrderWaitsLongWhenARestartedNodeFirstLeads` |
| K412 | A cold open keeps 22 cores busy, and [replay is the largest part of the slowest waits](../crowded-cores.md). The evidence of the run that lost 35 intents is gone, so cold code is only the probable cause. | `ColdCodeTest.noIntentExpiresAtAColdOpen` |
| K413 | Both twins lack the time for their ticks. Sending such intents would break P7. | `OverloadScriptsTest.noIntentExpiresWhileBothTwinsAreShortOfTime` |
| K415 | A first stall that outlasts the failure timeout looks just like a death, so no rule can both ignore it and take over in time. A longer timeout avoids it. | `NoisyLinksTest.oneShortStallMovesNoEmitter` |

K414 is a limit, and has no test. [Its runs](../next-size.md) had 6 and 8 million ticks a second, where 4 million is the most that has held.
At 8 million the exchange's thread was 91% busy and its makers of ticks were full, so the log nodes that were behind could not be fed faster than the market ran. The load never fell in those runs, so they do not show a node that stays behind after an overload.
The workers that never caught up were those of a run whose load only rose, too. The one stall at 6 million is not explained.
