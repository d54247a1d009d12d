# Making the simulator's checks strict

A model that read the checks of `98c6137b` listed where they could pass a real breach. This page has the verdict on each row that concerns the simulator or a marked test.
`PlantedFixBreachesTest`, `GroupCheckTest`, `PlantedBreachesTest` and `KnownBugTest` show the new checks their breaches.

| Row | Verdict | What holds now |
|---|---|---|
| TC1 | Strict | An order whose cancel the gateway has rejected gets the gateway's own before its login has idled for 0.5 s, beyond the pauses after a refusal and the throttle. So does one of a day that has closed. Idle means open, with all news of the order read and nothing unanswered. A login that is never idle is judged only at the close. |
| TC3, K501 | In part | `sim --slow` takes `--fix`. See below for the seeds that have failed. |
| TC6 | Strict | A day opens or closes only if the operator asked. Both members and the lanes give its open one time, and the log holds it in the end. The first open excuses nothing. |
| TC7 | Strict | A marked test expects only `KnownBug`, which its last assertion throws for one message or a bounded harm. A test refuses a bare mark. A bound on expiries is up to three times the most that five seeds gave, since each change of the product deals a script anew. COPY's script has an `onUpgrade` of one second. |
| TC9 | Strict | A replace's total is what is to rest plus a CumQty that the venue had sent before the write, and none older than the strategy knew. An excess is owed its trim as in TC1. |
| TC16 | Answered | S11 has a marked test again, in which one full site stops the other. The old one filled every disk of both sites, where no fix is possible: the trail is kept for good (D7). C10 was narrowed on purpose, since P9 demands that a site steps in for a dead twin. W37 belongs to the check of a jar, and has its own file. |
| TC18, K505 | Strict | Each write is timed by the world's clock. The gateway's own cancel or trim of a resting order needs a close, a worker's mass cancel, the strategy's cancel or an excess. |
| TC19 | In part | Each excuse has a planted breach beside it, and orders are judged against the firm's net limit too. Groups that change amid faults are still judged only by their shares, and a loss limit only in scripts. A strategy with a bust or a late fill is left out of the firm's sums. |
| TC20 | One of four restored | See below. |
| K506 | Mended | A strategy may lack orders if all its intents come from older entries and have their outcomes, and a group has denied its emitter since. The seed that showed it was not replayed. |
| K510 | In part | Each order's fills, busts and corrections must have the same value in the log as at the FIX venue, whose corrections move the price. Small disks at a FIX venue, S17 in a large lane and the models were not reached. |
| K511 | Not reached | The simulator draws no wide basket and changes no symbol. Its page says so. |

## Old forms of tests (TC20)

Each was run on its own seeds, and the first three also with `-DseedShift` 10, 20 and 30.

| Old form | Failed | Verdict |
|---|---|---|
| `CrowdedLaneTest`, 800 strategies and under 400 new streams | 1 of 4, with 712 streams. The failover was in time in all. | Not restored, since it would fail now and then. The cause was not traced. |
| `StoredFuzzTest`, 6 s | 2 of 4 | Not restored. The market closed before every strategy was home with a ready standby, so no order could follow. |
| `DayScriptsTest`, 6 days | 3 of 4 | Not restored. Trading ended before the last archived segment could expire, and the data set stayed with it. |
| Seed 4 in three scripts of rolling restarts | None | Restored |

## Seeds that have failed (TC3, K501)

A seed means another run after any change, so to list old ones in CI would guard nothing. Only a script lasts.

| Seed | Lasting test |
|---|---|
| FIX 5955 | `RouterTest.settlingALaterOrderDoesNotPassOverAHedgeThatThenDies` |
| FIX 14716 | The check was wrong. `PlantedFixBreachesTest` now has its excuse and the breach beside it. |
| FIX 17048 | None. The rig's code that failed is gone. |
| FIX 18024 | `CommandBatchTest` |
| [1299](bugs/deployment-turned-a-split.md), [816247](bugs/se13-catching-up-on-a-full-disk.md) | Their files name no script, and none was written. |

## A venue with quirks

The fake FIX venue draws from 16 legal habits, and a seed also draws a rate and how long orders rest. The lab's venue is built on QuickFIX/J and shares no code with it, so it has none of these.

| Find | Seeds | What happened | State |
|---|---|---|---|
| SIM1 | 1 of 427 | A fill's copy on another login overtook a takeover's cut, and the login stopped for lost numbers. | Fixed |
| SIM2 | 4 of 427 | Copies of fills overtook a bust. Its old totals revived the order, and the login stopped for a missing fill. | Fixed in part. It showed again in 2 of 544 seeds, in both of which the next fill had a CumQty below the busted fill's. Until that is mended, no seed draws both habits. |
| [SIM3](bugs/sim3-a-witness-whose-disk-grew.md) | 1 of 459 | A witness whose disk had grown stored nothing. | Fixed |
| SIM4 | 1 of 510 | A paused holder's late writes and its successor's passed the rate together. | Fixed. The check counts each connection alone, so it no longer sees this. |
| SIM5 | 5 of 29 timed cases | Intents expire if one site's way to the venue is 200 ms slow each way, if its log node takes 200 ms a round, or if it dies with the witness 50 ms away or more. | Open, with two marked tests |

## Excuses that the first runs called for

- A gateway that restarted on a wall clock that was a day behind wrote an order 2 ms past a limit of 24 ms. It can go only by times that have been on their way, so it is timed by its own stamp.
- A stray timestamp pulls the gateway's clock ahead. An emitter's send is now judged by the earlier of that clock and the true time.
- The gateway repeats a refused cancel even if its reason has passed.
- A replace can reopen a filled order before the gateway has heard of that. TC1's deadline judges such an order, and not the status alone.
- Two refusals for the rate in a row paused a login for 2 s, so each starts TC1's deadline anew.
