# Tests that were changed

When a fault test fails, the system is fixed. A test that is itself wrong is replaced by one as strict, and someone who
did not write the change checks it. This is that check: a model's review, from the history and from the runs named here.
All runs were on 2 cores of a busy machine.

## The simulator

| Change | Old test wrong? | New one as strict? |
|---|---|---|
| A site's cut and its worker's are timed separately | Yes: see below | Yes |
| An order's age goes by the clock of the exchange life that it is sent to | Yes. An order in a dead connection reaches no later life. | Stricter: the old clock stood still while the exchange was down. |
| `Session(open)` may repeat | Yes. A late deployment logs it again on purpose. | No: no `Session` was checked at all. Only the same open, straight after a deployment, should repeat. |
| The operator uploads a jar again | Yes. A wipe can take the jar between upload and deployment. | No: any missing jar was excused, which would hide an unsynced upload. Only a wiped archive should excuse it. |
| Any refusal of `site-gone` passes | No | No. Only "is not gone" should. |
| Scripted tests run seeds 1 and 2, no longer 3 (`2198011`) | No reason is recorded. | No, but it hid nothing: all 62 cases pass with seed 3. |

Seeds 1 to 600 hold with the three narrower checks. They, and seed 3, are still to be put in.

**Seed 48339** was replayed on the parent of `6eabd81`. South lost its majority at 2.56 s. At 3.59 s it regained it, and in the
same instant a worker was isolated from it. At 3.95 s South lost the majority again, and at 4.09 s the worker's link healed
and it sent. The old check counted 1.53 s, but in between a majority had been able to commit the renewal that the worker asked
for by 3.59 s, and the site had been cut off for 0.14 s.

P5's 3 s does not depend on the change. A side that stays cut off gets no renewal to a majority, and a lease counts from the
asking, so it ends within 1.35 timeouts: 2.03 s at the largest. The simulator allows 2.3 s there. On real processes with a
1.5 s timeout and each lane led from home, an isolated North stopped at once, and the losing side of a split after 2.24 s.

## The audit

| Change | Old test wrong? | New one as strict? |
|---|---|---|
| P5 counts only orders that arrive while their sender is cut off (seed 154) | Yes. It took the earliest possible send for the send. | Not quite: it lost orders sent into a silent link. Added: no order may be caused after its sender's successor has fenced. |
| The short set has 8 s more to resume (`1b9c501`) | In part. On 2 cores, three log members took 4.3 and 5.7 s to answer after a restart, which measures the JVM and the machine. | No: all 14 scenarios had 15 s. Now the 7 s stand, counted from when the last restarted node answers. The other sets count from the fault's end. |
| Waits count only tick-caused intents (`31ef077`) | Nothing passes or fails on this figure. It now matches the lab's failover wait. | Yes |
| Seed 76 missed the 7 s with three labs on 8 cores, and passed with two | No. The test is unchanged, but that is a rerun under lighter load and not a fix. | The miss stands, and [the audit's page](../tools/audit/README.md#limits) states it. |
| `backlog-*` has a shallower backlog (`a997fe9`) | Yes. A deep backlog is stale, so the cut-off side had nothing to send. | Yes. It now measures a stop of 0.03 to 0.06 s. |

The eight short scenarios that were run again pass under the new rules: the four random ones, `kill-exchange`, `wipe-north` and both
`all-members-*`. Under the original rule the last two fail on 2 cores, where trading resumed after 13.1 and 8.4 s.

## The lab's checker

| Change | Old test wrong? | New one as strict? |
|---|---|---|
| A site whose log disk stays blocked need not catch up (`0072baf`) | Yes. Its log cannot grow. | Yes. The other site must still be current, and all that either sent is judged. |
| Nor need a worker whose own disk stays full or stalled (`3b7e126`) | For a full disk, yes: a failed write stops a worker by design. | No: a worker with a stalled disk and a pending snapshot kept up to the end. A stall now excuses only a worker that is also killed. |
| P7 allows 100 ms, and assumes that a fault held an order | Neither was changed: both are in the first version. | They are lax, as arrival times force. An order with a 500 ms limit passes up to 601 ms. The simulator checks the instant of the send, to 5 ms. |

## Hazard tests

| Change (`e04d08b`) | Old test wrong? | New one as strict? |
|---|---|---|
| `lagging-standby` has one lane and less work | Yes. In one overloaded run of the old file, no hedge waited for the standby, so the test failed for want of its hazard. | Yes. No assertion changed, and the standby was 7.5 s behind against 7.9 s. Its slowed work a tick fell from 400 to 240 µs, and only the audit now has a slow worker on two lanes. |
| The suspended strategy is found by name | Yes. It assumed an order of statuses. | Yes. Exactly that one must be suspended. |
| The power cut waits for an order that is leaving | Yes. One that is arriving cannot be lost, so the trap could spring on nothing. | Yes. It still asserts that an order was sent again. |

`2198011` made `lagging-standby` stricter: South alone must report every cancellation.

| Change (`5c1b30a`) | Old test wrong? | New one as strict? |
|---|---|---|
| `full-disks` fills South's worker's disk before North's log node's | Yes. It assumed that North would be back in time to agree hashes. On 2 cores its log node gave no status from 0.8 to 8.9 s, and its worker stood still. South's worker took no snapshot from 2.0 to 9.1 s, with two pending on each lane, as the trust rule requires. So it had nothing to write while its disk was full, from 5 to 8 s. | Yes. The faults, their lengths and the assertions are the same, and all three nodes must still log the error. In the failing run, each lane took a snapshot or more between 1 and 2.1 s, inside the new window. The overlap differs: North's log node can now stop while South's worker restarts, instead of the reverse. |

This verdict rests on runs of the old order; the new order was not run for it. One margin is thin on 2 cores: the test needs an
order taken after the last fault, and in the failing run the exchange recorded nothing from 10 to 16 s and only 7 events after that.

| Change (`221175e`) | Old test wrong? | New one as strict? |
|---|---|---|
| `lagging-standby` delays reports by 2 s, not 800 ms | Yes. It assumed that a hedge would be pending at North's death. On 2 starved cores, 5 to 11 orders a second reached the exchange from 2 to 8 s, and none was pending. P1 to P8 held. | **No**, though no assertion changed. A hedge's age runs from the exchange's event, so it includes the report delay. At 2 s, every hedge caused by a report is "over a second late", even one for a fill after the standby took over. So `late` can be non-empty when no hedge waited for the standby. |

To be as strict, the test must also require a late hedge whose cause came before the slow standby's first fence, and which was sent
over a second after its report was due. Four runs passed with 33, 3, 22 and 20 late hedges, but those counts do not tell the two
kinds apart. The starvation is not cured. This verdict rests on the code and the failing run's records; nothing was run for it.

That requirement is now in the test. The four saved runs with the longer delay meet it with 30, 3, 22 and 17 hedges, and a
new run passed with 17. The edit follows the review's wording, and was not itself reviewed again.

## Since `724e66e`

From the diffs. Changes that only follow a new signature are left out.

| Change | Old test wrong? | New one as strict? |
|---|---|---|
| `SoloLog` keeps a 100 ms timeout, where the default is now 40 ms | No, but its waits are written for 100 ms. At 40 ms, two tests fail on those waits alone. | The same as before. The simulator draws 40 ms and up. |
| `SetupTest` changes `spin` to false | Yes. True is now the default, so it changed nothing. | Yes |
| The mutants `DECIDE_BEFORE_OWN_SYNC`, `LEASE_FROM_CONFIRMATION` and `READ_AHEAD_EPOCH` have new anchors | Yes. The code moved. | Yes. Each was run, and is caught by its test for its stated reason. |
| `followsAStrategyWhoseMemoryChangesSize` keeps the snapshot of the old size | Yes. After an upgrade that may be the only trusted one. | Not at first. It now compares the content again, and restores both sizes. |
| `MainTest`'s cases for `cluster init` moved to `SetupTest` | Yes. The command is gone. | Not at first: too many lanes and shared ports were lost, and are back. Dealing hosts in turn, and refusing an existing cluster, are no longer features. |
| `OperatingTest` drops `--gather` | Yes. The option is gone. | Stricter: its audit now has faults. |
| `ScriptTest` expects "needs Java 17" | Wording only | Yes |
| `ChecksTest` expects a warning, not a failure, for too few cores | Yes. Only a thread with its own core spins now. | Yes, for that rule |
| The tie-break with two log nodes a site | These tests are new, and no older one changed. | Stricter since: every strategy must have traced orders. That failed, for a bug in `stages.csv`. |
| `MaintenanceTest` allows an age of 1.4 s, not 2 s | Yes. A wait for a lease now lasts 1.5 to 1.9 s, which 2 s would hide. | Stricter |
| `MarketFileTest`'s message for a row with semicolons | Yes. Semicolons are now read, if the whole file has them. | Yes. It is still refused, by its line. |
| The simulated feed keeps to half of `stream_rate` | `FeedTest`'s case is new, and only its comment changed. | Nothing was loosened. But the simulator sets no such limit, and that case allows 5% over it. |
| The audit's timeouts start at 40 ms, and its checks follow moves and second log nodes | Yes. It knew one worker and one log node. | Stricter. A strategy need not trade only while an operator may have paused or retired it. |
| The outcomes file's tests gave way to the trail's | Yes. The file is gone. | Yes, with `AuditTest` for a void cancellation. |
| `smallLimitsTakeLittleMemory` allows 5,500 bytes, not 5,000 | Yes. A replica holds more for its limits and days. | 10% looser, for state that was added on purpose |
| The engine's `Rig` and the checker's `ReplayTest` have the widest price band, and `StrategyCodeTest` a tick near its order | Yes. Their arbitrary prices break the default band. | Yes. No assertion changed. |

## Since `7eb9a79`

From the diffs. Changes that only follow a new signature or name are left out.

| Change | Old test wrong? | New one as strict? |
|---|---|---|
| `LabTest`: killing the lab must end 10 processes, not 8 | Yes. Each site has a desk. | Yes. The count is exact, and all ten must end. |
| The simulator lets a must-send intent or a later leg be cancelled once its day has ended, and reads such a leg's own record | Yes. No decision may trade on a later day. | Yes. The cause must precede the true end of a day, and the log must hold the cancellation. |
| The lab's P1 allows the same | Yes | Yes. No later order of that strategy may be taken within the day. |
| The simulator lets a halt cancel them | Yes. A halt must release nothing. | Not at first: a halt that was only latched was excuse enough. It must now be in the log. |
| The lab's P1 allows the same | Yes | Not at first: it excused any intent until 3 s after a planned lifting, even if the halt was never logged. The halt must now stand behind the intent in the log. |
| The simulator's rate check counts in log time | Yes. The limit does, and ticks that waited lie behind it. | Stricter: every cause counts, over every span of up to 2 s. |
| The simulator's strategies have the widest price band | Yes. They price with no regard to the market. | Yes, and one in four has tight limits. No check there judges the band itself; the audit's does. |
| `MatchingTest` waits 500 ms more for its 4,000 reports | Yes. Smaller journal pieces take more syncs. | Yes. Its bounds are the same, and it is not about time. |
| `RestartTest` deletes and damages the mirror's pieces | Yes. The mirror is now in pieces. | Yes |
| `ChangingTest` forbids every alert but cancelled intents, where it forbade every alarm | Yes. Those were no alarm before. | Yes |
| `PlacementTest` expects `NodeUnreachable`, not any alarm | Wording only | Stricter |
| `HealthTest` looks for one alert among others, where it expected exactly one alarm | Yes. A missing node now raises alerts of its own. | Slightly looser: an extra alert would pass here. |
| `RecentEventsTest` expects 936 events left out, not 968 | No, but the allowance went from 32 to 64. | Yes |
| `RecoveryScriptsTest` reads outcomes from the trail | Yes. The file is gone. | Stricter: the log must have expired, and each order keeps its cause. |
| `DayScriptsTest` no longer covers an upload that is never used | Yes. Such a file now stays for an hour. | Yes, with `SweeperTest` |
| `LaneStateTest` no longer reads a void cancellation from the outcomes file | Yes. The file is gone. | Yes. `AuditTest` has the case, and the audit compares every exported outcome with the exchange's. |
| `EmitterCheck` takes a longer frame for a cancellation | Yes. The record now lists its legs. | Yes. It only times an ambush. |
| `LogFacts` lets the open repeat behind a deployment's own halt | Yes. That halt now stands between them. | Yes. Only directly behind it. |
| `ReplicaCheck` lets a replica replay from a spoiled snapshot, up to the change that dropped the spoiled word | Yes. Such a snapshot leads to the agreed hash, which is what trust says. | Looser, but bounded: another replica must have been seen to heal at a change, and from there on the mark is a breach. |
| `RecoveryTest` wipes South's archive before North is damaged | Yes. South would now answer with a copy, and the case is about its summary. | Yes |
| The mutant `SEND_AFTER_CANCEL` has a new anchor | Yes. Cancellations are repeated elsewhere now. | Yes, by reading: it still sends an intent whose cancellation is on its way, and must fail for the same reasons. It was not run for this review. |

The two tightenings above were made by their reviewer. With them, `HaltCheckTest` and `BadEvidenceTest` put their halts in the sample's log.
The same reviewer narrowed the simulator's `LossBudget` and changed the audit's check of a halt's end, [for these reasons](bugs/bugs-audit.md#seeds-outside-the-fault-model).
Nobody else has reviewed those four changes.

## After the first release

A model's review of each diff, by one that wrote none of these changes except those in the last table.

| Change | Old test wrong? | New one as strict? |
|---|---|---|
| `LossBudget` again allows the losses that it was narrowed to avoid | The narrowing was. It hid a fault of the product. | Stricter |
| `LogFacts` lets the open repeat behind the logged rules, not behind a deployment | Yes. The rules now stand between them. | Slightly looser: rules are also logged when a term starts. Still only directly behind them. |
| `ReplicaCheck` plants its mark in the last word of the strategy's state | Yes. The memory's last word is now the ledger's. | Yes |
| `h7LeaderStuckInASync...` no longer expects the commit position to stand still | Yes. Any two of three now commit. | Yes. It cuts the stuck leader's power and checks the history. |
| `leaderSendsBeforeItsSync...` isolates the witness, and `h14Survivor...` delays it too | Yes. The witness now relays, so a cut of one link no longer keeps it out. | Yes |
| `h15ChoiceOutlives...` waits for the leader to step down, not for 500 ms | Yes. That takes 1 s now. | Yes. It never asserted the time. |
| `forwardedBytes...` reach either site | Yes. That is the new rule. | Yes |
| `EmitterCheck` and `HaltCheck` bound a cut-off side by the lease that the log allows | Yes. A lease now follows the round trip. | Looser only while the log holds a longer limit, and never past P5's 3 s. |
| `GranterTest` is rewritten | Yes. Its rules are gone. | Each old case has a successor, and there are eight more. |
| `h3LaggingStandby...` resumes the twin after 4 s, not 0.5 s | Yes. A twin that is further behind than the holder's silence is no longer granted. | Yes. It is still granted while behind, and must send nothing. |
| `h9OldConnections...` watches four strategies, not one | Yes. On one seed that one sent nothing in the window. | Slightly looser: the overtaking order may be another strategy's. A stale order must still be refused. |
| `SlowStrategyTest` counts the legs of a cancelled group | Yes. The count that it compared with was the fault. | Yes, still exact |
| `OperatorTest` expects the leader among those asked, not last | Yes. Both are asked at once. | Yes, with a new case that waits a day for the silent one. |
| `DayScriptsTest` makes one more upgrade | Yes. The jar before the last is kept for `rollback`. | Yes |
| `MainTest` no longer numbers simultaneous deployments | Yes. Numbers are claimed in the log. | Yes, with `AdmissionTest` and `NewcomersTest` |
| `DashboardTest` puts its hostile name into the board, not into a deployment | Yes. Nodes refuse such a name. | Yes for the page, which is what it tests. |
| `h14Survivor...` isolates North, and accepts a commit position equal to the saved one | Yes. With the relay its mutant was no longer caught. | Yes. It also waits for progress. |
| `SlowStrategyTest` is rewritten, and `GaugeTest` is gone | Yes. No replica is set aside any more. | Yes. Slow entries now take simulated time, and the neighbours' lag is bounded. |
| `Script` waits until the first lane is led from home | Yes. Either site may win the first election. | Yes |
| `h6PowerFails...` keeps the market open for 75 s | Yes. Each failed return home doubles the wait. | Yes. The same twelve cuts. |
| `LeavingTest` publishes its news before the tick | Yes. They travel on different links. | Yes |
| `TickTrafficTest` fixes its disks' speed and the witness's distance | Yes. Its seed had drawn a slow site, so the lanes were not crossed. | Yes. Its limits are the same. |
| The mutants `READ_AHEAD_EPOCH` and `RESTART_KEEPS_EPOCH` have new anchors | Yes. Their classes are gone. | Yes, by reading: the same rule is dropped, and the same test must fail in the same words. They were not run for this review. |
| The lab's `slow` keeps a worker's replay on the lane's thread | Yes. The pool's threads were not slowed, so the standby of `h3` did not lag. | Yes. The test is unchanged. A slowed worker no longer exercises the pool. |
| `SicknessStatusTest` slows a lone worker's link by 130 ms, not 200 | In part. Its stream window of 16 KB cannot carry 200 ms. | **Looser.** A wider window would have kept the case. On real processes with default settings that case passes: no intent expired, and the longest wait was 236 ms. |

These changes were made by their reviewer, and were checked [later](#a-second-reading).

| Change | Why |
|---|---|
| The samples that plant breaches of P1 to P8 are not judged for P9 | They send late on purpose. P9 has planted breaches of its own. |
| A slow probe works once in 4 ms, not on every tick | On a busy symbol it needed more than a core at both sites: 1,130 of its 1,546 intents expired.  |
| P9 excuses an intent when the machine starved every way | See [judging P9](judging-p9.md#a-starved-machine). It is looser, by a measurement that the product cannot influence by stalling. |
| The audit's time to resume counts from when a restarted exchange answers, within the same 8 s of grace | It already did for every other node. |

Two later changes, model-labelled like the rest:

- The audit's 8 s for three restarted members to start was raised to 24 s after a failure on two slow cores. The review rejected that as looser, and it is reverted. The nodes really start about 3 s later there than in `451312d`.
- `LostHistoryTest` restored old data directories but emptied both archives. Once an empty lane could be trimmed, that sometimes left a true gap, which `export` named in place of the halt. It now restores the archives of the same moment too. Its assertions are unchanged.

## A deployment in the second segment

`aStrategyWhoseDeploymentHasExpiredIsReplayedFromASnapshot` left out a lane's first segment, and expected a replay to be refused. Once it was not, most likely because the deployment
lay in the second. It now removes the oldest segments until the replay fails, and then asserts what it did before.

## The lagging standby, by replica

`h3StandbySecondsBehindWhenTheEmittersSiteDies` failed in CI, and showed a real fault, which is [mended](bugs/bugs-hazards.md). Its assertion was also out of date: it forbade any emitter
while the worker's slowest replica was 2 s behind, though replicas now catch up one by one. It now requires each emitting replica to have reached what the log had committed 2 s earlier.
The scenario and the limit are unchanged.

## A second reading

A model that wrote none of these changes read each against its history.

| Change | Old test wrong? | New one as strict? |
|---|---|---|
| `h6PowerFails...` has a market of 75 s, not 30 | Yes. Twelve failed returns home now take longer than 30 s, by design. | Yes. The cuts are the same, and each wait for health keeps its bound. |
| `h14Survivor...` isolates North, and accepted an equal commit position | The set-up was, since the witness now relays. The comparison was not. | **No. Restored:** the position must again be greater, and is. |
| `Script` levels the sites' links, and waits for the home leader | Yes. Scripts name the leader, which now follows the links. | Yes for what they assert. Uneven links are left to the seeds, which still draw them. |
| `SicknessStatusTest` slowed a link by 130 ms, not 200 | Only its 16 KB window was. | **No. Restored:** 200 ms, with a window of 128 KB. |
| `AuthoringTest` removes segments until the replay fails | Yes | Yes. But it also needed a checkpoint behind the snapshot, and failed on a busy machine. It now compares with the whole replay, which a third reader found stricter. |
| `DashboardTest` cancels its own intents | Yes. A failover no longer cancels any. | **Not quite. Restored:** `acknowledge --all` must again take the strategy's intents off the page. |
| `DashboardTest` expects `SiteLost`, signs in by a form, and lets a viewer have plain buttons | Yes. The product changed. | Yes. A viewer's actions must still be refused. |
| The engine's `ReplayTest` allows a replica 10,000 bytes, not 5,500 | Yes. It now holds quotes and linked groups. | Looser, and unrecorded until now. It takes 9,200, so the margin is 9%. |
| The checker's `ReplayTest` expects nine verdicts | Yes. P9 is new. | Yes |
| `LostHistoryTest` restores the archives too | Yes | Yes. No assertion changed. |
| Samples for P1 to P8 are not judged for P9; a slow probe works once in 4 ms; resuming counts from a restarted exchange's answer | Yes, for the reasons above | Yes, by reading |
| P9 allows a failover the `report_delay` | Yes. A fence waits its turn behind late reports. | Looser only in scenarios that set one |
| P9 excuses a starved machine | Yes on 2 cores, where it measured the machine | **Looser, and left so.** A cluster that stalls is idle and gets no excuse, but one that burns its own cores does. An untold outage is excused by any one starved process, not only by one on each way. Only a run on a quiet machine judges P9 fully. |
| `h3Standby...` judges each emitting replica | Yes. Replicas catch up one by one. | Yes. The bound is still 2 s, and some replica must now be seen to emit. |
| `PricingTest`, `LimitsTest`: an unpriced buy is denied | Yes. The rule was. | Stricter |
| `BooksTest` and `BacktestTest` have the widest band | Yes. They buy before the first tick, and are not about the band. | Yes. No assertion changed. |
| `NewcomersTest`, `AdmissionTest`: a name that was only claimed may change its lane | Yes. The rule changed. | Yes, with new cases that a deployed name still cannot. |
| `ordersOnTheirWayAsADayEnds...` cuts just after a send; `archiveStartOfLog` waits 200 ms | Yes. Each depended on its seed to set up its hazard. | Yes. No assertion changed. |
| `h6PowerFails...` closes the market itself after its twelve cuts | Yes. Twelve waits of up to 16 s can outlast any fixed 75 s. | Yes |
| `h3Standby...` judges the first fence by the furthest replica | Yes, for the same reason | **Not quite.** A replica between the furthest and the slowest could fence early unseen. `EmitterTest` now asserts that rule exactly. |
| The simulator lets a halt that is only latched go after read errors or a lost machine | Yes. Those destroy its file as a wipe does, and the manual promises no more. | Looser: as before, harm to any disk excuses it, not only to the last that held it. A logged halt has no excuse. |
| `AuthoringTest` leaves out the last checkpoint | Yes. The files need not show it as committed. | One hash fewer, after the close |
| `LateStartTest` orders from `onOpen`; `retiringAStrategyThatNobodyRuns...` brings the workers back sooner | No | Stricter: the first checks the order's cause, and the second what the workers then do. |
| `ordersOnTheirWayAsADayEnds...` heals North's link first; `archiveThatFillsLater...` shrinks it by steps | Yes. One relied on which link delivered first, and a mutant passed the other. | Yes; the second is stricter. |
| `laneWhoseTicksPauseForMinutes...` has no snapshot due, and restarts the workers | In part. Workers could write over an old snapshot. | **Looser.** Run without the restart, it fails: ticks stay paused 30 s after the workers have room, since a failed snapshot waits a whole interval. The runbook now says to restart them. |
| Three tests that allow no alert first wait for `PartSlow` to clear | Yes. It reports a speed. | Looser for a passing `PartSlow`, and for any alert that clears with it |
| `DeployUnderHaltTest` expects `LateStart` | Yes | Yes, still exact |

The mutants' test no longer requires a row for each in a page, since that table is gone. Its reviewer made that change.

## The lagging standby's first fence

The check that no fence precedes the reading of the grant also took the worker's slowest replica for all of them, and failed on slower machines.
The first fence must now follow the last sample in which all replicas were short of the grant, and one fence must follow the last in which any was.

## Races found by looping

[Their causes](steady-ci.md#what-each-failure-was) are told elsewhere.

| Change | As strict? |
|---|---|
| Test clusters and the audit's labs count on a few cores, not on the whole machine | Assertions and limits are the same. On 16 cores or more, light runs now use the quick compiler, and a scenario that names no timeout gets 500 ms, not 40, as on smaller machines. |
| `LocalCluster.await` first waits until each started node listens | Yes. `FleetTest` and `MaintenanceTest` still give commands to starting nodes. |
| `ThreeDaysTest` expects a takeover of the strategies whose last fence before the death was North's | Yes |
| `AuthoringTest` leaves out the last live hash, and compares a copy of the log only up to its end | It loses one idle checkpoint after the close, which the files need not show as committed. |
| Three tests that allow no alert first let `PartSlow` clear | For every other alert, and for one that sticks. A passing `PartSlow` is now allowed. |
| `tools/power-loss/check.py` expects no orders from a strategy that an operator stopped | Yes. It counts only the seconds in which the audit expects a strategy to trade. A first version excused any strategy that rested at all within the 20 s, which in a real run was every one. |

The second reader checked the first four against their diffs, and agrees. The first is looser in one way: on real processes, CI's tests no longer meet the default 40 ms
timeout unless a scenario names it. The simulator and the full audit still do.

The split of `HazardScenariosTest` into four classes changed no line of a test, and `AccessTest` asks its routes at once with the same assertions. The second reader checked both.

## Since the second release

A model that wrote none of these changes read each against its diff, and planted breaches where it had doubts. It found four that were weaker.

| Change | What was weaker | Mended by |
|---|---|---|
| Scripts of full disks give the trail its own room | It hid that trading stops when the trail has filled every disk. They had passed by dropping the trail (ST3). | `TrailRoomScriptsTest` has no such exemption. The stop is the known issue S11. |
| P9's excuse counts measured waits (TS5) | Many small waits excused an expired intent. | One long wait is needed as well. |
| A split that strands lanes closes their ways (NC6) | A split in which neither site traded passed. | One site's intents are owed. |
| `PartSlow` is filtered from a status (TS8) | One that never cleared passed. | The tests also wait for it to clear. |

These are weaker, and follow from a fix:

| Change | Why |
|---|---|
| `RecoveryTest.crashedProcessNeedsOnlyOnePeer` waits until the member serves | One peer must now confirm the disk (L3). |
| `SnapshotsTest` keeps the older snapshot only if no log runs on from it | OP11. Two new tests cover the other side. |
| `AuthoringTest` and the check of P2 allow `too-late` rows | EM4. The check of P7 still judges when each was sent. |
| `NO_RESTART_RULE`, `HEAR_ONE` and `MARKER_WHILE_RECOVERING` need more edits | Their rules have further guards. |
| `TRUSTED_ALONE_TOO_SOON` is caught by the count of entries, not by P4 | Lone trust now gives way to shared trust (ST8). |
| The lease model lets the limit fall sooner | PR9. Its property and its broken rules are the same. |

The simulator's seeds excuse a strategy whose age limit is shorter than its sound links, which the status now shows as not trading (PR6). That allows less delay than the status did before.

A second model read the later changes, and found three checks weaker than they need be. Each is now strict, and a third model has checked that.

| Check | Was | Is | Planted breach |
|---|---|---|---|
| A cut-off emitter's last send | 110% of its lease | 102%, also while clocks drift, which the worker's own margin covers | `PlantedBreachesTest` |
| History read back from the files | Skipped once any archive ailed or was wiped | All that follows the last loss of a site whose archive is sound. Of seeds 1 to 2,000, 942 read all of it and 77 a later part. The others have a short retention, or two ailing archives. | `PlantedBreachesTest` |
| Members at the end of a split that strands lanes | None had to be current | As in any run. Such a lane has one living log node, and the lab settles only once that holds every input. | `StateBreachTest` |

## The last fixes

A model that wrote none of these changes read every changed test, check, fake, scenario, mutant and model, up to the landing of the packed trail. It found these weaker.
Their authors answered each, and a second model read the answers.

| Change | What was weaker | Answer |
|---|---|---|
| Scripts had equal disks and workers' links at both sites | SE1 was found with unequal ones | Only seeds that CI does not play are levelled. |
| H17 in `UnacknowledgedOrdersTest` | It passed if South took over before the kill, and reports came 3 s late, not 2 s | The test is as it was before. |
| The simulator excused a runaway from sending | One replica's word was enough | Only the emitter's word counts, only under tight limits, and only for orders that are held up. |
| Two scripts of a long split pause the other site for 13 s | No test had a lapse in a plain long split | One has now, and the two others assert their backlog. |
| `fullArchivesStopNoTrading` lost its mark | It looked only at 30 s | It looks at 130 s, and is marked again. |
| `RestartTest` fails the exchange's data disk, not its archive | It had pinned a stop that is a bug | `FailingArchiveTest` covers the archive. |

Seed 1182 asked for orders from a strategy that a planted bug had faulted, while a stalled disk held up the jar that would mend it. The check now excuses a strategy whose emitter
is stopped by that bug, until the mend is logged, and only if each of its intents has an outcome. Another model agreed that the old check was wrong, and asked for those two limits.

Changed after that reading: the mutants `SEND_OUT_OF_ORDER` and `SEND_AFTER_CANCEL` seal the orders that they send, or the exchange would refuse those for another reason.

The second model found those as strict, and five checks still weaker than they need be. They are now stricter, and seeds 1 to 2,000 hold with them.

| Check | Was | Is | Planted breach |
|---|---|---|---|
| One site trades in a split | Any log node's alarm of a low disk started its grace again. | An alarm counts only if the disk has at most twice its reserve free, and not while the other site is the one that trades. | `PlantedBreachesTest` |
| A replica's hashes and intents | They were skipped once it called itself damaged. | Damage that was not planted there fails the run. | `PlantedBreachesTest` |
| A strategy that a planted write has misled | All its intents went unchecked. | Only the fate of those from the write to the misled replica's last intent. Sound replicas must agree on those too. | `OrderCheckTest` |
| The excuse for a runaway | The emitter's word was enough. | A ready standby, and any replica that is as far as the emitter, must be latched too. | `PlantedBreachesTest` |
| `WitnessReturnsTest` | Only 5 of its 24 seeds had unlike sites. | All are played both ways. Two unlike seeds never get their home leader, and start without it. | The mutant `HELP_BOTH_ON_RETURN` |

Seeds 202050 and 211808 flipped bits in the exchange's journal within a second of its archive's being full, while it said that it had one copy. That is the loss of both copies,
which the fault model excludes, so the simulator now harms the exchange's data only while it has two.

Seed 226272 planted a divergence after both log nodes' disks and an archive had been wiped in turn, when the status said that no trusted start was left. The strategy stayed suspended, as it must.
Once an archive has been wiped, nothing is now planted while both log nodes say so.

In seed 218762 a strategy was deployed into a split whose chosen site had lacked memory for half a second. The choice passed on, and the sites traded one after the other. The check allows that only after a
fault begins, and now counts this one from each load that it refuses, as it does a low disk.

`UnacknowledgedOrdersTest` failed if its kill was 0.2 s late. The kill now follows the cut by three samples, not by a second, with 750 orders a second for 500. No assertion changed.
A second model read these last changes, and asked for two stricter forms, which are in: the word of both log nodes, and two copies of the journal at the end of every seed and script.
The copies are compared byte by byte, and `PlantedBreachesTest` plants a breach.

That test's cut has since given way to [a loss that sets the kill no deadline](bugs/ts6-ts9-the-audit-in-ci.md). Half the strategies lose their last orders, not all, and as many are lost in all.

`HELP_BOTH_ON_RETURN` drops the witness's whole provisional choice. The mutant `NO_COMEBACK` switches off [SE1's fix](bugs/se1-witness-returns-into-a-split.md) alone, and `ElectionTest` catches it.

## The audit's check of the status

It took any stop of under 0.6 s for steady trading. So it would have failed a desk that rightly showed a halt which was lifted at once, or that answered twice from one look. No run of CI is known to have failed for that;
[T3](bugs/t3-a-cut-off-log-nodes-view.md) was the product's fault. It now excuses `halted` or `paused` only for a confirmed command of those seconds, and a halt only once the lane had committed it.
Two answers count as one look only if their ages, strategies and members agree. A second model read the change, and asked for those last two limits. `test_books` plants a breach of each.

## The last fixes

A model that wrote none of these changes read each against its earlier form.

| Change | Old test wrong? | New one as strict? |
|---|---|---|
| `RestoreTest` expects new order IDs after emptied disks, not a refusal | Yes. The refusal only stood in for the promise. | No: a restore, and a cluster of an earlier release, were no longer tested. Now two restores of one copy must each draw their own series, and never an earlier release's. |
| The simulator's operator excuses a refused handover | Yes. The leader now refuses one that crosses another. | No: the leader's word was enough, also in scripts and for an undoing. Now a fault must have ordered the twin's handover, and not yet undone it. |
| `StandstillInASplitTest` has real backlogs for NC34's marked case | Yes. A constant delay of 1 s looks like the lasting one, which must lose the choice sooner. | Stricter for backlogs: it also counts choices and expiries. The constant delay of 1 s is no longer tested. The lasting one is unchanged. |
| `unacknowledged-orders.toml` loses half the strategies' orders, with no cut | Yes. A late kill missed the hazard. | Yes. No assertion changed, and the test still proves the hazard from the evidence. |
| `DashboardTest` acknowledges earlier cancellations first | Yes. The page lists only the oldest 100. | Yes. It now repeats that until the page is empty, since an older intent can still expire. |
| `BooksAfterChangesTest` asks through an empty feed gap | Yes. A real gap now outdates the prices that it asks about. | Yes. Real gaps have their own test. |
| `LateStartTest` has its feed gap before the prices | Yes, likewise. | Yes. The old order is now a test of its own. |
| The harness's `SendingTest` buys without a band | Yes, likewise. | Stricter: it also shows that the order which expires was saved. |
| `AuditTrailTest` expects `INCOMPLETE` for an order beyond the files' end | Yes. Files cannot deny a later order. | Yes. It has both sources, and another cluster's ID is still refused. |
| `ListingTest`, `OvertakenCommandsTest`, `MaintenanceTest` | No. A message or an operator's name changed. | Yes, or stricter. |
| `BadDiskTest`, `RollbackTest`, `StutterInASplitTest`, `SnapshotsTest`, `GranterTest` | No | Yes. They gained cases or lost a mark. |
| The mutant `LEASE_LIMIT_IGNORED` | No. Its line changed. | Yes. It is still caught. |
| `HiddenCounterTest` allows a suspension after its upgrade | Yes. The log may have found the difference by then. | Yes. The exit code must fit the answer. |

`RollbackTest` could fail if the order that it cancels expired first. Its strategy now has an age limit of 60 s, and it waits for the export's rows.

The simulator and the lab drew no series of order IDs, so all their strategies had the form of an earlier release. Each now draws them apart from its other draws, and the simulator checks
that a fence names its strategy's. Longer entries can change a seed's course. Seeds 1 to 2,000 and three operated runs of the audit held.

Another model read the later changes.

| Change | Old test wrong? | New one as strict? |
|---|---|---|
| `LogLeftToOneSiteTest` lost SE10's mark | No | Stricter. The story is the same. It now also shows that the suspended strategy sends nothing, and that the others trade. |
| `ExposureTest`'s rig has a third symbol | No | Yes. No assertion changed, and the old cases hold none of that symbol. |
| `HiddenStateTest` refuses W37's partly deep copy | No. It was marked. | Stricter: three more cases. The computed index is a new marked test. |
| `BudgetsTest` lost NW4's two marks | No | Stricter. Their bodies are unchanged, and it gained cases. |
| `SetupTest`, `ChecksTest`, `TestDesk` | No. A signature changed. | Yes. |
| `OvertakenCommandsTest`, `AccessTest`, `BooksAfterChangesTest`, `AgreementTest`, `HarnessTest`, `VendorLayoutsTest`, `RetentionScriptsTest`, `SplitScriptsTest` | No | Yes. They only gained cases. |

Nobody else has read how three tests of market files follow the new signatures of NO54. No assertion changed.

## Since `d0432f56`

Each change was read by a model that did not write it, except the first table's, which only tighten.

| Check | Was | Is |
|---|---|---|
| The audit's T6 | It allowed 1.5 s on top of the stated age, and also the report delay and a stall of the exchange's disk. No scenario had reports that were seconds late. | 1.5 s, or the stated age and 0.5 s. Both `late-reports-*` stories fail at `d0432f56`, with 26 and 167 false listings. |
| The audit's T2 | One `waiting` always passed. | It needs a fence, a new term or 250 ms without an order. |
| The audit's T7 | An export amid faults could lack anything. | A poller asks both desks in turn. It found that the first fix could name an end before the request's start. |
| P9's story of a healed split | It was played once, outside the repository, with its age limit raised to 1 s. | `SickLeaderStoriesTest` and the audit's `sick-leader-*` keep 500 ms, with a timeout of 40 and of 200 ms. |
| `KeepsTradingTest` | Its samples of excuses had no fault. | They have a harmless one, since nothing excuses an expiry without. Their assertions are the same. |

| Change | Old test wrong? | New one as strict? |
|---|---|---|
| `RollbackTest` stops the workers before the change that stays pending | Yes. The log now knows an outcome that a replica has seen. | Yes. The refusals are the same, and `fleet` must also be right once the workers are gone again. |
| `RestoreTest` has a checked and an unchecked snapshot | No | Stricter. The copy with only an unchecked one is still in it. |
| `AccessTest` asks for its 405s first | Yes. It reused a connection that the desk was closing as idle. | Yes. The same routes get the same request. |
| `HeldRequestsTest` and `RouterTest` are gone | They tested `Hindsight`, which is gone. | Yes. `AccessTest` demands a 400 without `seen`. |
| `HaltIdTest` expects no second ID for a key that may have been lifted | No, but the behaviour changed: that halt is now unconfirmed. | Yes, for the new rule. |
| The test of C10 expects a site that was handed over to step in, with an alert | Yes. It marked intended behaviour as a bug. | Yes |
| `HiddenStateTest` lost W37's mark | No | Stricter, for the harness and a worker. The check of a jar still passes such code. |

The first checks of a FIX run were wrong in six ways, each found by a run and mended by their own author. A model that wrote none of them then read the checks' code against the promises. It ran none.

| It assumed | But | Now |
|---|---|---|
| A killed holder's login returns in 3 s, and a frozen one's in 7 s. | The lab's kills close no socket, so the venue waits three heartbeats either way. The login came back after 3.1 s. | 5 s for both |
| A paused venue causes nothing. | The gateway's clock goes on, and timers with it. | The pause holds any order. |
| A listing is the venue's state at one moment, and its age counts the report delay. | Two logins report apart, and FIX does not show a delay inside the venue. | Any part of what happened within the age and that delay |
| A paused venue reads its backlog within 100 ms of waking. | It took 111 to 131 ms, for orders that had been written in time. | The audit takes off the pause's length, as the lab does. |
| A short `waiting` shows in the venue's record as a fence. | A FIX venue sees none, so a true `waiting` during a planned move failed. | The log's grant stands for the fence. |
| A late order left late. | A venue that waits for a core reads it late. | Its measured waits are taken off. |

| Change | Old check wrong? | As strict as the promise? |
|---|---|---|
| 5 s for a login's return | Yes. A silent socket cannot be freed in under three heartbeats. | The number is F6's, and is stricter than before for a frozen holder. **The check is weaker**, in three ways. It only excuses intents, and one is owed only if its cause is after the 5 s, so nothing times the login itself. It excuses every strategy, where P9 excuses only one with an unanswered request if another login is open. And a holder that is only slow, by any delay or a slow disk, gets the 5 s too, though it keeps its logins. |
| A paused venue holds any order | Yes. Timers go on. | Yes for P7, which lets an order that is delayed after its write arrive late. **Weaker for F4 and F5**: an order that is read within 100 ms of the waking counts as written at the pause's start, or at its cause, so a late write during a pause passes. The venue's record cannot tell. `OrdersTest` and `SessionTest` must. |
| A listing may have any part of what happened | In part. Two logins do report apart. | **Weaker than T6**, in two ways. Each symbol need only lie between the sum of the span's sales and that of its purchases, so a fill that is lost or booked twice can pass, even with one login. And the venue's report delay is added to the age, though T6 says that the age counts late reports, and the guarantees state no exception at a FIX venue. The product cannot see that delay, so the promise should say so. The check still found AGE. |
| The pause's length is taken off | Yes. Reading a backlog takes time. | **Weaker than F5.** The excuse is the whole overlap of the pause with the order's life, also for an order that is read long after the waking. That is close to the time in which it could have lain unread, but an order that was written late within it passes. Runs with no pause are judged as before. |
| A grant stands for the fence | Yes. The venue sees no fence. | Nearly. It still needs a real grant in the log, and excuses only the first look. But a grant is dated by the strategy's next decision that no report caused. That is later than the grant, so a superseded epoch can be shown for longer, and a grant with no later decision is not checked. |
| The venue's waits for a core are taken off | Yes. F5 is about the write. | **Slightly weaker than F5.** The waits are measured, and only the venue's and the shaper's count, so a starved gateway is not excused. But they are an upper bound from looks 200 ms apart, the two are added, and small waits count too, unlike in the check of the status. |

So no FIX run shows F5 to better than 100 ms and these allowances. None of the six touches the checks of F1 to F3.
The audit's were [made strict](strict-fix-checks.md) later.

The change to the rule for deleting, and others of that time, were read by a model that wrote none of them.

| Change | Old test wrong? | New one as strict? |
|---|---|---|
| `LogLeftToOneSiteTest` expects all ticks to pause, where the other strategies traded on | No. They traded because the full site left its log to the other, which was SE10. | **No, and that is the fix's price.** One site's full archive and one suspended strategy now stop the lane. It is stricter about the log. |
| `ArchiveRoomScriptsTest`'s site whose log filled its disk gets twice the disk, and the old story waits for room in the archive | No. It healed by itself, on the other site's word. | **No.** The old story now needs an operator. |
| Four scripts get room for copies of snapshots | In part. They had passed on copies in memory, which no longer count. | The assertions are the same, on larger disks. |
| `RebuildScriptsTest` lets a replica be trusted alone while one archive is full | No | Looser there. The planted divergence must still be cured by comparison. |
| `TrailRoomScriptsTest` expects a pause and a recovery, where it was marked to fail | Yes. With every disk full, trading must pause. | Yes |
| `DayScriptsTest` expects the running jar to stay after a failed and a good upgrade | Yes. It had pinned NO10. | Stricter: the failed jar must go. |
| `AbsentWitnessTest` expects `maintenance begin` to succeed while the witness is down | Yes, now that the log keeps the mark | Stricter: the mark must stand, and refuse a log node. |
| `SuspendedStrategyTest` awaits the end of the resting order at the suspension, not at `retire` | Yes. The suspension now cancels it. | Stricter. Its checks after `retire` are as before. |
| `ContainmentTest` expects the runtime's cancel, and `ExposureTest` follows the new rules for hedges | Yes. They had pinned Z2, Z8 and NY13. | Stricter |
| `ReplayTest` allows a replica 15,000 bytes, not 10,000 | No, but it now holds missed reports. | Looser, for state that was added on purpose |
| `DayScriptsTest` expects a jar that has run to stay, and only a data set to go | Yes. It had pinned Z11. | Yes, but the mutant `JAR_GOES_TOO_SOON` has another edit, since nothing catches its old one. |

## With busts, groups and the stream

From the diffs, by a model that wrote none of these changes.

| Change | Old test wrong? | New one as strict? |
|---|---|---|
| `DashboardEventsTest` gave way to a case in `MonitorTest` | Yes. The function that it ran is gone. | Stricter for the choice of events: its case and eight more. It no longer runs in a browser. |
| `LateReportsTest` takes ages from real replicas, and `HealthTest` lost its sum | Yes. The survey no longer supplies that age. | Stricter |
| Its case of an outage allows a low age once the books have the last order (`47d2cb2d`) | Yes. A restarted exchange publishes what it had held back. | Yes for T6. The books must lack that order at first and have it in the end, over twice the time. The order is from 100 ms before the outage, so the reports of those 100 ms are not judged. |
| `OrdersTest` no longer expects a correction to stop the login | Yes. It is booked now, and `TradesTest` has the case. | Yes |
| `SessionTest` expects a later ResendRequest to be answered in place | No, but the design changed. | Yes for F1: an order is written again only under its own number, and the venue must consume it once. |
| Two of its cases read an alarm, not the login's status | Yes. The login is back before the status is read. | The same words are required, but no longer of the status. |
| `FixClusterTest` expects a silent data login to be `CONNECTING` | Yes. Such a connection is now given up. | Yes. The feed must still count as silent. |
| `SuspendedStrategyTest` also forbids a listed sale | Yes. It had allowed a bug. | Stricter |
| `StreamsTest` allows one read for each 8 workers, not 64 | No, but [the design changed](log-lane.md). | Looser on purpose, in cost only. The count is exact, and each worker must still get exactly its records. |
| `AccessTest` lets `/healthz` answer without credentials | Yes. That is its purpose. | Yes. It exempts that one path by name. |
| `NodeJvmTest` counts full collections under the fallback collector | Yes. The default changed. | Yes. A new case forbids full pauses under the default, with less load. |
| `BooksAfterChangesTest` books its split as one; `MemoryTest`, `OrderTest` and `ChangingTest` follow new sizes and columns | Yes | Yes |
| The gateway's `FakeLane` takes a bust, a correction or a late fill for an order that is not open | Yes | Yes. A late fill's order must have ended, and each trade still counts in the sums. |
| `ReplayTest` no longer counts spared clock entries on random logs | Yes. A drawn replica need not rest. | Stricter: a scripted one must get exactly 1 of 150. |
| Four gateway mutants expect "no progress" from the simulator, not a broken promise | Yes. No seed had run the gateway, so the old words were a guess. | They show a stall and no more. The same seed must hold unmutated. |
| `GATEWAY_LEADS_IN_MAINTENANCE` may fail either half of its test | Yes | Yes. Both halves assert the same condition. |

These were changed after they failed. Their reviewer made the four tightenings, which nobody else has reviewed.

| Change | Old test wrong? | New one as strict? |
|---|---|---|
| `OrderStreamTest` lets the log settle before its last read | Yes. The nodes stand still during a read. With North down, South's commit position was one behind, so the reader rightly had 599 of 600 rows. Nothing was skipped or repeated. | Yes, and stricter since: it asserts that cause and those 599 rows, and then needs the last within 50 ms, with no further record. |
| The simulator counts an intent that the gateway refuses as taken | Yes. Its later legs go on, as after any rejection. | That change is. **But the excuse was too wide:** any cancel or replace could be refused, even of an order that rests. A gateway that was made to refuse a third of all cancels passed 6 seeds. Now the log must not show that order as resting, and seed 1 catches it. Seeds 1 to 180 hold. |
| A FIX seed's small disks have at least 4 MB, not 300 KB | In part. It found a real limit: an eighth of the disk must hold the gateway's summary. | **Looser, and left so.** The workload was changed and the product was not. The least is now 2 MB, with which seeds 1 to 180 hold. Such disks still seldom fill by themselves, so that case is well tested only without a gateway. |
| The verdict at the `executor` expects each cancel to be rejected | Yes. That engine refuses them all. | Yes. A cancel may have no other outcome, and a rejected new order is still a breach. It does not show that the cancel reached the engine. |
| The audit adds the two halves of a correction in the stream | Yes. The FIX venue records their net. | **Not at first:** a repeated bust at an order's end was dropped unjudged. It is now a breach. Two halves that are wrong by the same amount still pass, and this check compares no prices. |

[The five loose FIX checks](strict-fix-checks.md) were read again, and not run.

| Check | As strict as the promise? |
|---|---|
| A login's return | Nearly. The Logon is timed, and no excuse for it outlasts the 5 s. But a change is excused if its strategy has any order resting on the lost login, even another one. Any fault of the venue excuses all for 7 s. |
| A paused venue; the pause's length; the venue's waits for a core | Yes. All three excuses are gone, and the tap times the write. F5 keeps 100 ms, and one write on each login after a stop of the gateway. |
| A listing | Yes. It needs one true moment of each login, within the stated age. |

## The last changes

Reviewed by a model that wrote none of them.

| Change | Old test wrong? | New one as strict? |
|---|---|---|
| P7 takes off what the shaper and the exchange waited for a core | Yes. P7 is about the sending, and the record has the arrival. | **The lab's was not:** it added up the small waits of any machine, on top of its 100 ms. Like the audit, it now excuses only a process that waited for half the time between two looks, also at a FIX venue. A starved run still shows less than P7. No order may be accepted late, with no excuse. |
| The stream's reader waits 3 s, and stays until it has a row | Yes. The manual says 3 s. | Yes for T13: the same rows are due by the same time. It no longer hangs up before its first row, except after a silence. |
| `WorkersMemoryTest` sets a nursery of 16 MB | In part. It overrode the heap, and left a nursery that could exceed it. | The heaps and assertions are the same. **But it made a real fault rarer,** which this review missed: [trials on several lanes](bugs/nk25-heap-and-room.md) could fill the heap together. That has its own test now. |
| SLOW's case must pass, and left the known issues | No. | Stricter. No fix is named for it, so one seed was too little: `sim --slow 'process rising' --seeds 1..30` held in all 540 cases. |
| `LookPaceTest` expects a look every 500 ms, not 750 | No, but the pace changed. | Stricter |
| `OrdersTest` waits 500 ms more for a silent venue | No, but the status now says so 500 ms sooner. | Yes. Its orders come at the same moment of the silence. |
| `FixInstrumentsTest` opens the day at the venue, with a split that no desk has finished | No | Stricter. `FixClusterTest` still gives `open-market`. |
| `GroupsTest` and `ChangeTest` follow a new wording and new names | Yes | Yes |
| `NightTimeTest` must pass | No | Stricter. It also bounds how old the time may be. |
| The simulated trader stops waiting for an answer while its strategy is suspended as not deterministic | Yes. It held up the rebuild that it waited for. | A little looser: the answer to that one request is not read. Its orders are judged like all others. |
| `SignalsTest` expects exit code 1 for a signal that was logged and missed | Yes. Code 2 promises that nothing has changed. | Stricter |

## The gateway's rarer faults, and large lanes

From the diffs, by a model that wrote none of them.

| Change | Old test wrong? | New one as strict? |
|---|---|---|
| Two new FIX faults: the venue forgets a request, and an emitter is lost amid expiries | No. They were missing. | Stricter. The second first stalled the whole venue, and now refuses only the order logins. The stall remains a fault of its own. Each `--fix` seed now draws other faults, so an earlier result for a seed says nothing about this build. |
| A frozen holder's orders overtake a GapFill with the answers held, and the freeze begins after 50 to 200 ms | No | Stricter. Half the draws hold no answers, as before. |
| A login may stop after its venue has forgotten a request | Yes. That venue has lost a number, for which the guarantees name an operator. | Yes. The excuse is good once, for that login, and only while the venue still expects that number. It does not read the stop's reason. An order that is consumed twice still fails the seed. |
| The trader stops waiting for a suspended strategy | Yes, as above | Read again. After a single upset nobody rebuilds that strategy, so the seed still fails for want of progress. |
| A vouch for the gateway waits until the line is free | Yes. It was dropped if a status was on its way. | Yes. No vouch is added, and one that waits is dropped when its node stops. |
| The fake venue ignores the close of a connection that never opened | Yes. It threw. | Yes. Such a connection has carried no message. |
| The fake venue obeys a SequenceReset that is no GapFill | Yes. Real ones do. | Stricter |
| The mutant `ADMIT_BEFORE_OPEN` still needs a holder | Yes. With none it only crashed. | Stricter: the smaller break must now be caught by a promise. |
| `JudgeTest` lets fewer than 40 of 8,000 jobs move | It is new. | **It is no check of S17.** The bound comes from no promise, and the test counts first moves in 19 s, where S17 bounds one emitter's moves in a minute. It guards the fix, and its companion demands that lasting slowness still moves a job. Nothing checks S17 in a lane of thousands. |
| `SuspensionTest` says that a jump of the wall clock costs no order | It is new. | **Weaker than S16.** Its order has a limit of 200 ms, which outlasts the gateway's 100 ms of doubt. In the same rig, a jump of 500 ms cost the orders with limits of 20, 50 and 100 ms, which all went out with no jump. That is now the known issue JUMP. |
| `SnapshotsTest` lets a lane of 4,096 tell of trust up to 100 ms later; `GranterTest` gives a holder of thousands 100 ms of silence, and one whose site is down none | They are new. | Yes. No lease is shortened, and 100 ms fits in S17's 250. |
| `OrderStreamTest` trades on until South is one commit behind | Yes. That premise had held by chance. | Yes. The premise is still asserted, and so is every row. |
| `DelayedOrStoppedTest` hands over from the site that emits | Yes. In seed 3 the emitters had already left North. | Yes. It must still see a strategy with no emitter. |
| `FakeLane` takes any terms for an intent that a test has taken out of the outbox | Yes. A diverged replica cannot know them. | Yes. That is one outcome of one named ID. |
| `EarlyWritesTest` reports an order's own side, not always a purchase | Yes. The gateway now compares the sides. | Yes |
| `LabTest` is four classes; `ModulesTest` lets `admin` and `desk` use `output`; `GroupsTest` types a limit with commas | No | Yes. The cases are the same, and the dependencies still point one way. |

One old check is weaker than its promise. `sim --fix` takes an order's age from its SendingTime, which is the gateway's own clock, so it cannot see a slow clock break F5.
The audit times each write from outside, but suspends no machine. Only `SuspensionTest` covers that case.

## A deployment while the venue is down

`--fix --itch --operated 998002..998002` failed the check of I1. A probe was deployed at 12.1 s and heard its first tick at 21.3 s, where the check allowed 3 s. The venue had been rebooted at 10.2 s, and its logins were back at 21.1 s.
A new strategy [starts once it can send orders](../docs/fleet.md), as C7 requires, and no desk showed this one as trading before that. So the check was wrong.
Its 3 s now leave out a time of over a second in which, during a fault, the venue got no order of any strategy. A planted late start is still caught with no fault, or with a venue that gets orders. The same record passes.

A second model read the change, and found it as strict as I1 and C7. The whole silence is left out, also its part after the fault, so only the checks of availability bound that.

## The fixes of 0.5.0

From the diffs since `98c6137b`, by a model that wrote none of them. It ran only what the rows say.

| Change | Old test wrong? | New one as strict? |
|---|---|---|
| The simulator lets the gateway reject a cancel or a replace as stuck | No. The gateway did not do that, and the guarantees now allow it. | **No.** It took the gateway's word, even for a hedge's or a leg's replace, which must wait. Those two fail a seed again, and `--fix` seeds 1 to 20 hold. Nothing checks that the obstacle was real or lasted 200 ms. `StuckCancelCheck` requires that the gateway lists its duty to cancel, by count, and sets it no deadline. |
| The simulated operator settles no unsent order, and does not know which disk has stalled | No | Stricter. An excuse is gone. |
| A change of an order whose ID may stand for two is not held to its terms | Yes. It bears the symbol and side of the order that was sent. | A little looser: none of its terms is compared, where two would have done. It takes a replica that has strayed. |
| `EmitterCheck` counts a guest's orders in a split, and wants a lease that was received | Yes | Stricter |
| `FakeFixMarket` says that a resting order rests | Yes. It called every order unknown. | Yes, for an honest venue. No seed now has a venue that denies an order which it has. |
| `EarlyWritesTest` became `LostHolderTest` and stories against the state | No. The early writer is gone, but an upgrade still follows one. | **No.** Six stories were dropped. Five are told again, and pass. None passes through a connection or the FIX reader now, and none halts an unlogged replace. |
| The marked tests of SETTLE and ST2 are deleted and unmarked | No | Yes, for this release's own orders. ST2's passes because nothing is written unlogged. **No test shows either bug for what a 0.4 node writes during an upgrade.** |
| `FixClusterTest` waits for the lanes to acknowledge their reports | Yes. A handover's fence was on its way at that instant. | It allowed 20 s. It now allows 100 ms, and all 14 cases pass. |
| `LogLeftToOneSiteTest` wants trading where it wanted a pause, and then makes room in the archive | Yes, about the pause | Stricter about trading. **Weaker about healing:** the rebuild alone used to mend the cluster. Without the added room the test now fails, so the known issue SE14 covers one more case. |
| `LaneChangeScriptsTest` trades on until a profit is realized, for up to 10 s | Yes. That premise had held by chance. | Yes. Seeds and assertions are the same, and the faults begin afterwards. |
| `FixMarketDataTest` shows a refill before a level falls off | No. A venue of fixed depth sends just those messages. So does one that shows its whole book, which was read wrongly. | **No.** The old story passed and is now marked as failing: the known issue DEPTH. One wrong book was traded for another. |
| `HangGuard` and the mutants' runner limit CPU time, not wall time | Yes. They failed for want of a core. | Nearly. A wait inside a system call, and any mutant that blocks, now fail only at the job's limit of an hour. No hang passes. |
| `TakeoverTest` runs at version 4; `OrdersTest`, `FallingBehindTest` and `WithdrawalTest` grant no new epoch | No. A withdrawal now keeps the epoch. | Stricter at version 4. These no longer tell of a withdrawal at version 3. |
| `CancelScopeTest` spares a later leg | Yes | Yes. The old assertion is back for version 3. |
| `SessionTest` splits the oversized message in two; `TradesTest` wipes an archive first | No | Yes. Each tells of the new behaviour as exactly. |
| `HarnessTest` keeps the limit on value beside `maxPosition`; `AfterthoughtTest` runs its bust under the former rules | Yes. Both asserted a bug. | Stricter |
| `BodyRoomTest` is in `RoomTest`; `KeptFormatsTest`, `StreamReaders`, `DenialRecordTest` and `LateStrategyTest` share their helpers | No | Yes. The assertions are the same. |
| The mutant `LEG_BEHIND_ANY` is gone, `ADMIT_BEFORE_OPEN` drops a second guard, and others follow new text | No | Yes. `REPORT_TWICE` now breaks only the reading of version 4. |

Two guarantees are weaker. A lost login holds a strategy that made a request within about 30 ms of the loss, where it was 5 ms, and F14 still says "a few milliseconds".
Strategies may also wait when a log node is down and each site has lost a different worker, which before took a split. S18 does not name that exception.

One later change had no review: `PlacementTest`'s proxy passes on a call with no arguments, where it threw. No assertion changed.

## Strict checks, and the later fixes of 0.5.0

From the diffs since `58fb92d5` and their authors' lists, by a model that wrote none of these changes. It ran no old form. Of the rewritten checks and `ReferenceBookTest` it read only the audit's runner and sets.

| Change | Old test wrong? | New one as strict? |
|---|---|---|
| Each marked test expects only a `KnownBug` from its last assertion, and most bound the harm | Yes. Any failure passed. | Stricter |
| The audit calls a run `safe`, and does not fail it for want of progress, if others used over 15% of its cores or the host withheld 10% in a second | No | **Looser on such a host,** as TC10 asks. Safety is still judged and the run is kept, but the set exits with 0, and nothing caps how many runs are only safe. |
| CI's floor of 20,000 intents with a healthy way became 5,000 during faults and 50,000 after them, with a floor for each simple run | Yes. It counted the calm. | Stricter |
| The audit takes a deployment that was confirmed after the lab's last look for unconfirmed | Yes. The evidence cannot hold it. | Looser for that deployment only |
| The lab does not bound a replace that the venue rejected, or any in evidence without `roots.csv` | It let one bust excuse many. | Stricter for what rests. Only the audit now judges a rejected one. |
| Two tests that asserted K419 and NX10 are deleted | Yes. They expected the bugs. | Their marked twins now pass, with more assertions. |
| K210's test expects an old desk to be refused, and not an absent one | In part. A cluster may have no desk. | **Narrower.** It does not show an old desk that is down during `cluster finalize`. |
| `AccessTest` allows `refused` records of a viewer, and `ActionLogTest` calls a partly latched halt `unconfirmed` | Yes | Yes |
| `TakeoverTest` adds a request that the venue may lack | No. A rejection no longer waits behind one that the venue has. | Yes |
| `LivePricesTest` loses the case of a deleted method, and a lone stub must now give the former price | No | Yes for stubs |
| COPY's test has a slow `onUpgrade` in place of stalled disks | Yes | Yes |

The same model later read the simulator's four new excuses, and the tests that changed with the fixes of TL and TM.

| Change | Old test wrong? | New one as strict? |
|---|---|---|
| P7 at a FIX venue goes by the lesser of the gateway's clock and the true time | It went by the gateway's clock alone. | From its description only: a gateway whose clock is behind still passes this check. |
| `StuckCancelCheck` leaves an order that a replace reopened to `DutyCheck` | The check is new. | Yes. The other check has a deadline for it. |
| `GroupCheck` leaves out a strategy with a bust or a late fill | The fake venue made none before. | **Loose.** It is left out of the sums for the whole run, also before the bust, so its group's other members are judged with its room to spare. |
| A group's denial excuses a lack of progress | Yes, by K506 | Nearly. It takes a denial by the emitter since the wait began, with no newer intent. A wrong denial would pass. |
| `PendingRequestTest` wants the second cancel to name the order's older ID | Yes. A venue may have lost the replace (TL8). | Yes |
| `ManualTest` wants a position that is set to keep its accounts | Yes. It asserted TM2. | Yes |
| `TighteningTest` moves the limit on the loss to a marked test | No | **No.** That is the known issue SWAP. |
| `DeskTest` wants a viewer's halt recorded as refused | Yes | Stricter |

## The last fixes of 0.5.0

A model that wrote none of these changes, but for the audit's two, read their diffs.

| Change | Verdict |
|---|---|
| DayScriptsTest (UNLOGGED) | As strict: both cases want each log's time below the open. |
| HaltsTest (Z12) | Stricter: the same 65,536, and the size too. |
| GuestWorkerTest (K101) | Stricter: the P5 check still runs, and only South may send. |
| ManualTest (SETPOS) | Stricter: the same 507, and the dry run's refusal. |
| The audit's excuse for LISTED | Stricter, by its own area's reader. |
| TighteningTest (SWAP) | As strict: the leaver stays under both limits. It shows only what `meanwhile` returns, not that `apply` uses it. |
| CheckedReportsTest | **Narrower**. The old case wanted 38=100 with no bust ever; the new one gets the bust after 100 ms. With none in 3 s, a sibling test wants 38=30. No test has a bust that comes after that wait. |
| FixPlan | Stricter: an exclusion is gone. Seeds are dealt anew, so old seed numbers mean other runs. |
| The audit's halt with no `unreachable` | Such an answer counts as `done` unless it has a doubt. That matches HaltOutcome.bindsWorkers. Before, it was a KeyError. |
| DashboardRig | No assertion lost. But no browser test now presses Lift before the halt is logged. |

Another read these.

| Test | Change | Verdict |
|---|---|---|
| `FirmOverDaysTest`, `FirmModel` | The venue now busts and corrects fills, and the model takes the day's fills from the export. | Looser: each order's shares were compared with its answer after every command, and now only once. A false fill or bust that comes later passes if the books have it too, and on an earlier day's order even if they do not. The checks of sides and of lost or repeated rows are new. |
| `WitnessReturnsTest` (SE1) | The mark is gone, and 3 seeds replace a search through 400. | Looser: the story and the claim are the same, but the bug took one seed in fifty, so other timing would leave these three blind. Only 300 seeds were played after the fix. The new `ElectionTest` case is shown to guard only the first of the two causes. |
| `ManualTest.theSamePositionsCanBeSetEachNight` | A day passes between the nights. | Looser: the old timing is now refused by design. The tests refuse at 18 h and accept at 24 h, so nothing holds the promised 20 h. |
| The simulator's `ChangeCheck` | An equal outcome that is logged again is not counted. | Looser, slightly: one confirmation is now by design, but any number of repeats escapes the two tests that count outcomes exactly. The comparison with the replicas is the same. |
| `ManualTest.sharesThatWereSetAreClosedWhereTheyLie` (TM2) | The mark is gone, and the operator names the account. | As strict: all 150 shares must still be sold in the right account, and none in the wrong one. The old form asked for a guess. |
| `ManualTest`, three cases that asserted the guess | They expect `ACCOUNT_UNKNOWN`. | As strict: the orders are still exact. Two go on to flat, and the third checks the one share that is left. |
| `FullDiskAtAFixVenueTest` | The marked case adds four stories to its own. | Stricter: the old story is unchanged, and all five share its bound of 30. The passing case is the same. |
| `SickLeaderTest` (FAR) | 50 ms must pass, and the mark moves to 100 ms. | Stricter: 50 ms allowed 30 expired intents and now none. The new case's bound of 100 is wide for the 42 that its author measured. |
| The feed's `SessionsTest`, `Lane` | The story is also played with a moving lead, and NIGHT is marked. | Stricter: the old case keeps its steps and its claim. |
| `FixMarketDataTest` | A rename makes 2 requests, not 1. | As strict: the count is still exact, and a new case checks what both say. |
| The gateway's `SessionTest` | 3 resend requests, not 2. | As strict: the count is still exact, the fill must arrive, and the new connection must ask exactly once. |
| `EntryKindsTest` (K113) | The marked case gives way to a check in `SuspendedStrategyTest`. | Stricter: the real trail must hold the standby's sale of 3. The old case read only a flag. |
| `ChangeHistoryTest` (LD11) | The mark is gone. | Stricter: the same claim must hold, and one more. |
| `ExplainedNotesTest` | It wants a longer note. | Stricter: the new words include the old. |
| `RestoreTest` | A repeated restore must say that it leaves the groups alone. | Stricter: the old claim stays. |
| `RolloutTest` | The scripted lanes do not count a trial as logged. | As strict: a trial logs nothing, and the old cases' claims are the same. |
| `LateTakeoverTest` | Its helper is split. | As strict: the old cases have the same timing, and count expiries over the whole run. |
| `CheckedReportsTest`, `DayScriptsTest`, `GroupSplitsTest`, `ItchDepthTest`, `LateReportsTest`, `OperatingTest`, `ThinWitnessLinkTest` | Helpers are extracted for new cases. | As strict: the old cases keep their inputs and claims. |
| The engine's `Rig`, `FakeNetwork` | New hooks, and links that allow bursts. | As strict: unless a test asks for them, both act as before. |
| The drill `exchange` | A partial export must exit with 1. | Stricter: 0 passed too. |
| The change drills' agreed hashes | Retired rows are left out. | As strict: every live strategy must agree, their number is exact, and `HashMismatch` still fails the drill. |
| The drill `grow` | The doubled timeout is capped at 1500 ms. | As strict: at full size it is still 80 ms. With `--small`, the product refused the old 2 s. |
| The drill `upgrade` | It can start from a real former release. | As strict: without `--former`, its steps and checks are the same. |

Since that review, `FirmOverDaysTest` plays its two seeds without busts again, with the old comparison, and one with them. `ManualTest` holds the bound of 20 hours, FAR's bound is 60, and seeds 1 to 400 of SE1's story were played once.

`SlowClockTest.driftBetweenTwoEchoesSendsNoStaleOrder` no longer waits for South to lead before it begins. That wait passed by 0.4 s on its seed, and failed CI once the timing moved. A model that did not write the change found it as strict: the seed, the faults and the claims are the same, and none names the leader.

`GroupScriptsTest.aSymbolThatAFailedChangeNamedGetsItsShareWhenItIsAddedAfterAll` waited for the strategy to use its share on the buying side. Its fills now leave it short, so the test takes either side. The same reader found that it still fails if the symbol gets no share, but no longer shows which side has one.

## From 0.5.0 to 0.6.0

A model that wrote none of these changes read every hunk that removes a line from a test, a fake or a check, from `cfd86d8e` to `a1d942e2`. It judged by reading, and ran no test against the old code.

| Change | Old test wrong? | New one as strict? |
|---|---|---|
| `ReplayTest.smallLimitsTakeLittleMemory` allows 24,750 bytes, not 24,000 | No | No, by 3%. The new state takes 712 bytes, and the slack is about as before. |
| `ReferenceBookTest.aVenueThatSendsWhatWasAskedForIsAskedOnceAtMost` answers at once, not up to 12 steps late | No | No. With late answers a venue is now asked up to three times, and nothing bounds that count. The ticks are still compared exactly. |
| `KeptCluster` compares kept CSV files by column name, not by prefix | No | No. Every known cell is still compared, but neither the order of the columns nor the header of a file with no rows. `multiplier` has in fact moved. |
| The lab's and the audit's FIX scenarios use the built-in engine, not QuickFIX/J | No | The faults and limits are the same, but no third-party engine reads the gateway's messages in those runs. The drills, the kept formats and one `FixLabTest` still use QuickFIX/J. |
| NIGHT's marked test in `SessionsTest` is replaced by `SequencerTest.ticksThatAHandlerServedPastTheCloseAreNotLoggedAgain` | Its stand-in lane has no sequencer | Stricter on the sequencer, with a new leader after each step. But the handler's messages are scripted, so no test now joins real handlers to that move of the lead. |
| `RestoredDayTest` saves state in the format of version 4 | No | Yes for that format. Its cases do not cover the new one. |
| `LaneStateTest.summaryRestoresEveryField` ignores `sessionAt` | No: the field is new | Yes for every old field. A restart forgets that field, which only feeds a line of the status. |
| The fake FIX venue takes any BeginString, honours EndSeqNo, and rests an order with 59=2 | It ignored EndSeqNo | Stricter on resends. It no longer fails on a wrong BeginString, which QuickFIX/J still would. |
| K206's marked test and `aSnapshotThatContradictsTheRefreshesRaisesAnAlarm` became `depthIsSeenAtAVenueThatRefusesSnapshotsOrCutsThem`; `refreshOfTheTop` has 10.01 for 9.99 | Yes. The second asserted the wrong bid, and the first wanted what no reader can know. | Yes. It claims less than the marked test (an empty side, not the old bid), and a seeded test adds that every quote is right or empty. |
| `CancelDutyTest.anOrderEndsIfItsCancelIsRefusedAsRejectedWithNoReason` lost its case with no answer | Yes. It asserted PC7's cause. | Stricter: `ProvenEndsTest` demands that the order stays. |
| `OlderTwinTest` has a twin of version 4, not 3 | This build runs beside no version 3 | Yes, for the twin that it can meet |
| `KeptFixFormatsTest` takes either answer to a repeated manual order | No, but the new fixture gives the other answer | Nearly. Either fixture may now give either answer. The position is still checked. |
| `TrailRoomScriptsTest.fullArchivesPause...` waits for 60 s with no order, not 5 s. It had failed CI after TIGHT's fix. | Yes, by its author's runs: trading resumes after gaps of 6 to 44 s, also without that fix. | Nearly. The seed, the bound of 500 s and the assertions stay. But trading may now stop and go before the final pause, and the check that ticks stand still follows 60 s of silence. |
| `UnconfirmedRefusalTest.changeThatFailedInOneTwin...` repeats its upgrade if the dry run refuses it. It had failed CI. | Yes. Its set-up assumed which twin makes the dry run. That this was the cause in CI is inferred. | Yes for its claim. A dry run that always went to the wrong twin ends at the timeout, and one that sometimes does now passes. |
| `ExportedOrdersTest` gains a replace before the open, and `RebookingRecordTest` waits 45 s, not 5 s. Both are new in this release. | The second ended before any snapshot was due. | Stricter |
| NX10's marked test is renamed from a pause to a rival change, with the same body | Its name was | Yes. It still fails, and the pause has a passing test. |
| `VenueTableTest` lost the rows "logins cannot change" and "needs data_logins" | The rules were lifted | Yes. New rows cover a changed sender, target and version. |
| P3 is judged within each venue, and `Logons` passes over logins named `COPY...` | No | Yes with one venue, and it is what P3 promises at several. A drop copy takes no orders. |
| `FinalStatuses` stops the FIX venues before it takes their record | Yes. The record could lack an order that the log held. | Yes |
| `FixVenueTest` became `EitherEngine` | No | Yes. All six claims stay, and run on both engines. |
| The marks of TV1, TIGHT, LISTED, Z11 and TR3 are gone | No | Yes. Each bound became an exact assertion, and TR3's test has two cases. |
| `DashboardRetriesTest`, `DashboardRestraintsTest`, `ApplyOrderTest`, `PlainMarket`, `ItchLabTest`, `FixLabTest`, `RandomReportsTest`, `SeededFaultsTest` | No | Stricter. The old seeds and cases stay. |
| `FirmOverDaysTest`, `OrderStatesTest`, `MassCancelTest`, `GroupSplitsTest`, `LivePricesTest`, `FailingDialectTest`, `AfterthoughtTest`, `LateReportRelayTest`, `ModulesTest`, `TestLog`, and the mutants | No | Yes. Helpers, names and lines moved, and `fixvenue` may use `host`. The moved mutants were not run. |

No note listed the `COPY` logins, the early stop of the venues or the BeginString. `LastStartScriptsTest` is unchanged, but passes again only because the product's summary became shorter. Its author says that the weakness behind it stays.
No test was disabled, and none gained a mark.

**Written by the same model, so still to be read by another.** The simulator holds a gateway's status only against the 5,000 oldest resting orders (`FixVenueNode.comparedOrders`). No seed has that many, so only `FirmSizeTest` is checked in part.
`FixCheck.isJustified` tries two of its reasons in the other order.
A second model read those two. The limit is above every seed's book, so the seeds are checked as before. The two reasons are joined by "or", so their order changes nothing.

`TrailRoomScriptsTest.causesThatCannotBeCompletedAreCopiedAsTheyAre` failed once a shorter summary had moved the timing. The one missing cause was that of the last of 4,953 orders, which was accepted in the story's last milliseconds. The test now gives that order alone 100 ms more.
A model that did not write the change found the old test wrong and the new one nearly as strict: only that order's cause can be late, and none can be lost. Two orders in flight at that moment would fail it for nothing again.

## With the speed work, several feeds and the silent site

A model that wrote none of these changes read every hunk that removes a line of a test, a check or a mutant, from `54e8b31e` on. It ran nothing for this review.

### Looser than before

| Change | Verdict |
|---|---|
| `Amendments.ofRejectedReplace`, the lab's checker (22f8d8d0) | **Looser than the design needs.** An early rejection passes if ANY login at any venue was lost between 200 ms before the cause and the next request, or a node waited 50 ms for a core. No planted breach tests the new excuse. It cannot hide a lost or doubled order, only a replace that was needlessly rejected and reported. Accept, and narrow it to the order's own login as the audit does. |
| `tools/audit/amendments.py` (22f8d8d0) | Looser by exactly the new behaviour: the order's own login, with a planted breach. Accept. guarantees.md must say that a change is rejected at once on a lost login. |
| sim `FixCheck.isJustified` (22f8d8d0) | Looser with `cross_cancel`: any replace that was EVER sent for an order now justifies a cancel of the gateway's own, even an accepted one with no login lost. A wrongly cancelled replaced order would pass in half the FIX seeds; the other half still catch it. Accept for now; it should ask for a replace that was rejected unsent. |
| `LateTakeoverTest`, restart case (b657374b) | The cap of an open bug rose from 100 to 150, and now binds six seeds. Looser for seed 1. Its worst case also rose, from 111 to 125 by the author's figures, which nobody has explained. Accept only with that said in changed-tests.md. The other two cases are stricter. |
| The audit's storms draw `takeover`, `cross_cancel`, `drop_copy` | Wider overall, but the `--release` set's storms that once failed (999041-6, 990003) keep their faults and may now meet a kinder venue. Those seeds should keep the plain, busy venue. |
| `FixPlan.draw` | Each `--fix` seed is another story now, and only 1 in 12 has the plain venue (busy, no cross cancel, no copy). Earlier "seed N" citations in the journal no longer reproduce. |
| sim `FixClusterTest` | Now runs FIX market data on handlers. As strict for new clusters; upgraded clusters keep data in the gateway's log, and this test no longer covers that. |
| `ModulesTest` | Allows two new edges (feed -> adapter, gateway -> feed). |
| `FeedBooksTest`, `FixTermsTest` | Drop the refusals of several feeds and of ITCH with two venues, which now work. Right. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| `Amendments` dates a rejection by its own venue (41f4a0e9) | Right: P3 holds only within a venue. The same with one venue. |
| `tools/audit/logins.py` leaves out `COPY` logins | Right. |
| `LogonTest` (waits for the order's arrival), `SessionTest` (waits for both ResendRequests) | Only the waits changed; the assertions are the same. |
| `FullDiskAtAFixVenueTest`, `PaperDayTest` | Stricter. Nobody knows which change mended the first, so keep FULL in the README. |
| `FixValuesTest`, `BookPropertiesTest`, `RandomReports.checksum`, cli `FixClusterTest` | Stricter. |
| `HealthTest`, `HaltAtAGatewayTest`, `NassauTest`, `ReferenceMarketTest`, both `Rig`s, `WorkerRig`, `CrowdedGatewayTest`, `StateStories`, `TakeoverTest`, `FullBookSettingTest`, `PasswordFileTest`, `MoldFeedTest`, `FirmSizeTest`, `ItchCluster`, `PlantedFixBreachesTest`, `SlowSweepTest` | New arguments or names only. |
| Moved mutants (4 gateway, 3 cursor, GRANT_BEFORE_EXPIRY) | The same faults. |
| The lab's ITCH turn of 100 us for 250, and GLIMPSE in lab clusters | A change of method in the product's favour: say so beside any before/after figure. |
| `lease.pml` | Not reviewed. Its author reran 4 of 9 planted faults. |

### After the first whole run of the checks

| Change | Verdict |
|---|---|
| sim `EmitterCheck` (seed 590) | Accept, by reading; I did not replay seed 590. It only keeps the last good offset of the exchange's clock while that node is paused. The offset does not change in a pause, so a truly old order is still timed right, and the next echo sets it anew. |
| The audit's `stream.py` (1da24014) | **Looser, and made after a failed run whose cause (both lanes still for 9 s) is not traced.** Up to 12 s of the end may now be missing where 2 s could. Skips, repeats and order before that point are judged as before, and it has planted breaches. Two gaps: the slowest flowing lane's cut-off applies to ALL lanes, so a lane that has truly stopped is excused beside a slow one (the journal's "a stream that has stopped fails as before" holds only if all stop); and it applies on quiet cores too. Accept only if changed-tests.md calls it looser and the 9 s stall is a known issue. Better: a cut-off for each lane, and only in a starved run. |
| sim `OrderCheck`, and the release's storms (0817ba75) | Both of my objections above are met: only an unsent or rejected replace justifies an own cancel, and `--release` keeps the plain venue. |

`Amendments.statesBefore` counts a fill that the venue recorded ahead of a replace at the same time, after [a failed run](bugs/a-fill-at-the-same-time-as-a-replace.md). Another model read it, and found the old check wrong and the new one as strict.
Both versions can raise a false alarm for two replaces of one order at one time, with a fill between them.

## With the fixes of 0.7.0

Each change was read by a model that had not written it. None of them ran the tests.

| Change | Verdict |
|---|---|
| `LaneChangeTest.aDeskFinishesAMove`: `set`, `adjust` and `apply` get `--timeout 10` and run side by side | As strict. Each must still be refused with the same words. |
| The same: the wait for `show mover` to name north.desk became a signal and a `set` that must succeed, and a log node's line | Stricter. It still shows that the desk finished the move, and adds that waiting commands go through. |
| `HaltAtAGatewayTest`'s constants moved; `OrderStreamTest`'s fake node follows `LiveLane.Source` | No assertion changed. |
| `ReplayTest.smallLimitsTakeLittleMemory` allows 26,100 bytes, not 24,750 | A limit was raised, by what the new state takes. It guards size and no promise. Accepted, as a cost of version 6. |
| `ManualTest` lost the case "20, true", and has a new test in its place | As strict: it demands that nothing is sent, and then the same two orders. The behaviour costs something: after a job has stated 0 for accounts that offset each other, a flatten needs `--account`. |
| `AccountsOverDaysTest` lets a flatten ask for the accounts once 0 was stated | Safety is as strict: no overshoot, and flat in the end. Progress is a little looser, since `statedZero` stays set for the rest of the seed, also if the accounts did not offset each other then. |
| `CancelDutyTest.anOrderEndsIfItsCancelIsRefusedAsRejectedWithNoReason` ends at the second refusal, and its answer is 103=5 | Accepted. It is stricter on the side of the promise: it now also asserts that the first round ends nothing. The dropped answer, 150=8 with 103=99, has no case of its own for "stays open". |
| `ProvenEndsTest.norDoesItProveAnEndIfItComesUnderTheOrdersId` and `CheckedReportsTest.anOrderThatIsRejectedWhileItIsAskedAfterEnds` refuse with 102=1, not 102=0 | Accepted. They demanded an end from two doubtful signs, which is the bug. Their old inputs are kept in `aRejectionMeantTheOrderIfAllElseGetsAnAnswerOfItsOwn` and `doubtfulSignsDoNotAddUpToAProof`. The cost, that such an order may need `settle`, is in the changelog. |
| `OrderRecordsTest` fills list fields; `RandomReportsTest` reloads at version 6 too | Accepted. Both only check more. |
| `FailingDialectTest.inAReport` passes a function in place of a time | As strict: same call, same assertion. |
| `DropCopyTest`'s rig and one wait of 400 ms were restructured | Only the removed lines were read; no assertion is among them. |
| X275 and X276 reworded | Stronger than before, and they match `CopyJudge`. |
| `tools/audit/firm.py`: a book change names its request (`request_id`), in place of matching by time and size | As strict or stricter: an unknown id now raises. It trusts the test venues' own column. Requests of the gateway's own no longer count as a member's raise, which they did not before either. |
| `tools/audit/__main__.py`: `_quick()`, `--judge-all`, "Not judged" lines | Same scenarios as before; only says more. As strict. |
| `tools/check`: patient modules share one JVM; heaps capped; mutants run from 8 cores | No test is dropped, and mutants are stricter. Risk: the whole simulator is now one job at nice 19 under `LIMIT_S` = 3600, and its 10 GB waits for room without fairness behind 3 GB jobs. |
| `tools/check`: `ops/cli` cluster tests run with `TieredStopAtLevel=1`; classes under 12 s get no cores of their own | No assertion changes. A test's own JVM no longer runs C2 code. |
| `LocalCluster.signal` waits until every thread has stopped | Sound: the fault is the same and now certain. The loop has no deadline, so a zombie thread or a /proc with other words would hang the job. |
| `KeptFixCluster`: drop copy and cross cancels from 0.6.0 on | Additive; older zips keep their settings. |
| A second reading of `ProvenEndsTest` and `CheckedReportsTest` | **Weaker.** The change from 102=0 to 102=1 hid BG6, an order that never ended. `aRejectionMeantTheOrderIfAllElseGetsAnAnswerOfItsOwn` restores that case. |
| `DropCopyTest.partlyFilled` waits 1 s, not 0.4 s | The assertions are the same, but nothing bounds how soon a drop copy is trusted. |
| The feed's `Hearer` and `PlainMarket` | The 100 ms of slack is gone, which is stricter. A replaced order is dated by the last message that named its symbol, which excuses more, for a sound reason. |
| `FixMarketDataTest`, `SessionsTest` | As strict. The refusal of the last symbol has a test of its own. |
| `TickRecorderTest` (0dc9ad7f2) | **Weaker,** and it hid BF8. `4b0f1be53` mends that bug. |
| `ArrearsTest` (0dc9ad7f2) | It follows a looser rule: one long wait is usual for ten minutes. So with sparse quotes a change of site can take 3 s, where the manual said 0.3 s. |

The changes after `8f356aef2` are judged in [a later reading](checks/reading-the-fixes-of-the-books.md). Two of `TickRecorderTest`'s cases became weaker, and a new test of `logon_gap` was dropped because it failed.

The guard against a job that hangs rose from 60 to 80 minutes, since the simulator's one job took 42 at the lowest priority.
