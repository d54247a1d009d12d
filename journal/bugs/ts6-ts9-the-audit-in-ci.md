# TS6, TS7, TS9: what CI's audit missed, and what failed by chance

Found by a review. CI's audit gave no operator's command and hardly met the default failure timeout. It compared the books only after a run.

**Now in the short set.** Two operated runs and one with both sites overloaded. From 16 cores, eight more runs at 40 ms, half of them operated. The set fails below
least counts of takeovers, commands, halts and compared listings.

On 32 quiet cores all 28 runs passed. They had 186 confirmed commands, 21 halts, 688 takeovers and 612 whole listings amid faults.

**The books during faults.** The exchange writes `book.csv`, each change to what rests or is held. The audit asks both desks for positions, orders, exposure and the
status throughout, and each answer must fit a moment within its stated age. `test_books.py` plants a lie for each rule. On real processes, a desk that was made to drop its gaps failed the overloaded run. One that was made to say `ageMs` 0 passed it, since that overload leaves no rows to date.

| What went wrong at first | Cause | Cure |
|---|---|---|
| The operated runs failed. | The audit's model of `rollback` predated upgrades that keep the jar. No run in CI had used it. | The model follows the manual. |
| Positions seemed 2.7 s old under a stated age of 99 ms, at a load of 130. | Most likely the audit's clock, which started when the lab announced the open and not when the market opened. The workers were current. | The lab writes the open's time on the monotonic clock. The run has not failed so since. |
| A strategy was shown waiting while its orders went out. | Its worker waited for a core for up to 195 ms in 200, so 40 ms leases lapsed between orders. | `waiting` must be shown twice in a row, by nodes that had their cores. |

**Sleeps.** `DashboardTest` slept 1 s for the last reports, and now waits until no order rests, none is listed and no outbox holds one. `OperatingTest` slept 3 s
before it cut North's power, and now waits until the audit has seen North for that long.

**A late kill.** In `UnacknowledgedOrdersTest` North must die with some orders lost on the way and others received but unanswered. A cut link gave it two deadlines:
North stops sending into one after about 1.2 s, and the last order that got through is answered after 2 s. A kill that came half a second late missed one or the other.

Now no link is cut. North's worker loses the orders of half its strategies, while the other half and its pings get through. That state lasts, so the kill has no deadline.
It comes after six answered samples (`looks`), which also ensures the status that the test reads. The test, the load and the timeouts are unchanged.

| Stopped with SIGSTOP, just after the loss begins | With the cut | Now, on 2 cores |
|---|---|---|
| Nothing | 457 orders lost | 478 orders lost |
| The lab alone, for 1.1 s | Fails: North no longer emits | Passes |
| Every process, for 1.1 s | Fails: no received order is unanswered | Passes, and also 0.8 s later |
| The lab alone, or every process, for 3 s | Not run | Passes |

Each is one run. A stall beyond the failure timeout of 1.2 s can still move the emitters before the kill, as in any cluster.

| Tried | Why not |
|---|---|
| Take the cut for the end of North's turn | It could pass with no emitting site dying. |
| Lose all orders, and let pings through | The second deadline stays. |
| Delay the answers by 5 s | Every outbox filled, and on 2 cores the workers fell seconds behind. |

No other test compares elapsed real time with an upper bound, but for time-outs, and none draws from an unseeded `Random`.
The hazard tests still need a status sample, or a fill, within a second or so of their fault.

**Snapshots.** `BigSnapshotsCheck` judges a speed, needs 16 quiet cores, and has [never met its limit](../jvm-pauses.md#results), so CI does not run it. It runs
[by name](../../testing/README.md#on-real-processes), and refuses the tests' usual crowded settings, under which its figures would mean nothing. `BusySnapshotsTest` runs
the rest at 64 MB: both twins replay, and orders go out, while their snapshots are written.
