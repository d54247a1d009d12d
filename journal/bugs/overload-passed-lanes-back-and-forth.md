# Under overload, lanes and emitters went back and forth

A review found that `headroom.toml` collapsed. [SR6](sr6-right-to-a-replica-behind.md) mended the moves of emitters to replicas that were behind. These two were found in later runs of it, and of a
smaller copy: 1,000 strategies and 1,200,000 ticks a second, on 8 cores that other work used too.

## Lanes changed sites about once a second

**Cause.** Only a leader takes the ticks, and its round trip to the exchange waits behind them. So the other site always looks quicker. A lane that bounces is kept for 8 s for that reason, but
[the fix of PR8](pr8-bounced-lane.md) freed it once its leader was 250 ms later than the other site. An overloaded leader always is.

**Fix.** If a lane that was freed comes back again within 8 s, lateness no longer frees it. Only 1 s in time does, or the end of the 8 s.

**Test.** `LeaderChoiceTest`: 229 handovers in 24 s before, and at most 9 after. The smaller copy had about 65 handovers in the 38 s of its backlog before, and 21 with a first fix that allowed 2 s for the return, in one run each.
At full size that fix left at least 36 in 35 s, since the preferred site often lasted 2 to 3 s.

**Left.** A site that turns late by itself, within 1 s of such a return or of an overload, keeps the lane for up to 8 s. Its leader measures the same in both cases. `LeaderChoiceTest` has this as expected to fail.

## EM23: a false failover freed a lane that was kept

In a run of `headroom.toml` with the fix above, the lanes were handed over 35 times in the 32 s from the peak's start. Most came in threes, after a starved leader had been out of touch.

**Cause.** A lane counted as bouncing only if this site had given it up. One that was lost in an election and handed back began afresh.

**Fix.** A new term does not end the 8 s for which a lane is kept. It does not lengthen them either.

**Test.** `PeakScriptsTest.laneThatIsKeptInAnOverloadIsStillKeptAfterAFalseFailover`: four terms before, and two after.

**Left (EM24).** After those 8 s the lane tries the other site again, and comes back. That costs two handovers and moves no emitter. `PeakScriptsTest` has this as expected to fail.

**Tried, and withdrawn.** The lane was kept, also from going home, for as long as its leader stayed late. The marked test then passed. But a site that stayed late by itself after the overload kept the lane too, and
`laneThatIsKeptLeavesASiteThatStaysLateAfterTheOverload` failed on all three seeds. Until the other site has been tried, both sites measure the same in the two tests. So any longer wait between trials lengthens PR8 by as much.

## EM25: a stalled worker loses its emitters to a twin that is later still

Open. A holder that has been silent for 200 ms is replaced by any twin, unless it was far behind itself. In the simulator, with an age limit of 500 ms, a stall of 400 ms moved four rights there and back.
109 intents expired if the twin's link was 2 s late, since the holder then waited out the twin's long lease, and 7 if the twin lacked a core. The holder would have sent them all.

**Tried, and withdrawn.** While the twin's orders would all expire, the holder was waited for up to the age limit. No right moved then, and nothing expired. But a holder that had died was replaced up to 300 ms later,
which `GranterTest.twinThatIsFarBehindReplacesASilentHolderOnlyAfterAWhile` refuses, and an overloaded twin's first order came after 14.6 s instead of 13.6 s.

That rule would not end all storms of moves. Two level workers that stalled in turn, 30 times for 60 to 300 ms, made 112 to 120 moves of four rights with it and without it, and nothing expired.
Each of those moves gives the right to the replica that can send sooner. Which kind the moves of `headroom.toml` are was not measured.

**Test.** `OverloadScriptsTest` has the stall of 400 ms as expected to fail.

## Emitters went home to a worker that kept stalling

After the peak, 99 rights were called home to a worker that had lost its lease 13 ms before. They left at its next stall, and 67 others were called.

**Cause.** A lane compares at most 256 strategies' twins in a round. With 2,000 strategies and slow rounds, most comparisons miss a stall.

**Fix.** A site's rest counts from its worker's last silence that the twin did not share, which every renewal keeps up to date.

**Test.** `GranterTest.emitterIsNotCalledHomeJustAfterAStallThatNoComparisonSaw`.

## `headroom.toml` on 32 cores

The first run had the first fix of the lanes, and not that of the emitters.

| | |
|---|---|
| Intents that expired | 843,937 of 960,288. The last was caused 3.8 s after the peak. |
| Changes of emitter | 4,320 for 4,000 strategies: 2,960 in the peak's first 5 s, none in the next 29 s, and 1,360 as the backlog ended and the market closed |
| Why | About six in seven because a starved worker's lease ran out, which moves up to 500 strategies at once |
| The lab's verdict on P7 | Broken by one order, which arrived 810 ms old from a worker whose lease had run out at least 0.3 s before, in a second in which its threads waited 676 ms for cores. The exchange refused it as too late. |
| On P9 | Broken by two intents. The first could not expire, and waited 2,045 ms. |

The second run had both, and neither EM23 nor [EM22](em20-em22-full-collections.md).

| | |
|---|---|
| Intents that expired | 835,072 of 960,277. Trading resumed in the first second after the peak. In the run's last second, 4 s later, 12% still expired, and 501 strategies did not trade yet. |
| Hedges and cancels | All were sent. The longest wait was 5.1 s. |
| Changes of emitter | 2,516: 2,001 in the peak's first 7 s, during the workers' full collections, none in the next 28 s, and 499 after the close |
| The lab's verdicts | P1 to P8 held. P9 failed, because the machine had too few cores for most intents to be judged. |

The third run had all the fixes, and passed. One run cannot tell how much of the gain is theirs and how much the host's.

| | |
|---|---|
| Intents that expired | 83,656 of 960,586. All but 3 were caused in the peak's first 9 s, and none after the peak. |
| Changes of emitter | 2,961: 1,001 after the cold open, 1,960 in the peak's first 4 s, and none later. Half began with a lease that ran out. What stalled those workers was not recorded. |
| Handovers of lanes | 21 in the 32 s from the peak's start |

The late order of the first run is the case that the exchange's own check of age is for. A worker checks an order's age and its lease, and writes it in the same pass, but it can lose its core in between.

So the scenario still overloads this machine. Intents whose ticks are older than their age limit expire, as P7 demands. A fill waits in the log behind the older ticks, so its hedge is as late as they are. Letting it
overtake them had [orders on old prices count as fresh](nk1-reports-overtook-ticks.md).

`PeakScriptsTest` has ticks come ever later while workers stall. No emitter moves, hedges and cancels go, the status and an alert say that nothing else does, and nothing expires afterwards. It held before these fixes too.

## The slow sweep

With the first fix of the lanes, `sim --slow` let no intent expire in any of the 512 cases of seeds 101 to 105. A few cases a seed miss their bound on p99, as before. With all the fixes, the 80 outages of seeds 101 to 110 hold.
