# Limits over groups, and self-trade prevention

**The problem.** Limits were per strategy, with none on gross value or loss, and one strategy's bid could rest above another's offer. A replica cannot read a total: replicas stand at different positions, and lanes have no common order. Changing a limit also reloaded the strategy, and could fail.

## Where to check

Only the last of these was built. The others were weighed by reasoning.

| Option | Why not |
|---|---|
| One log that every order passes | A second commit on each order's way |
| At the gateway or the emitter | The simulated exchange has no gateway. The strategy hears of a denial late, legs are refused one by one, and no replay reproduces it. |
| Fixed shares | One busy strategy among 400 gets a 400th |
| Lane 0 keeps a ledger, and lanes copy from it | Two commits for each move, and two records that can disagree |
| **Shares in each lane's log, moved by an allotter that stores nothing** | Chosen. Its cost: after lane 0 changes leader, no share grows until every lane has answered. |

A strategy has one share for each measure, whatever groups it is in, so overlap is the allotter's problem alone. A member is charged the highest share that it has had since its last logged usage, or what it uses if that is more. A raise needs room beside those charges in each of its groups.

A new measure starts at zero. Letting a running strategy go unbound until its first share would spare it about 35 ms of denials (one simulated trace), but nobody could then say what it had used.

## Valuing

| Option | Outcome |
|---|---|
| At cost | Exact whatever prices do, but not what a risk officer means |
| A running total on each tick | Slows every delivery |
| A stored value for each symbol | Writes on every report, and marks go stale in quiet symbols |
| **Summing for each order** | Chosen up to 64 symbols. A wider strategy keeps the sum for a microsecond a symbol, and sums again before it denies after a report. |

Shares are never negative, so one member's short makes no room for another's long. With netting, closing the short would pass the limit, and a closing order must not need room. Within one hedged book that conflict remains, and the hard limit wins.

A loss cannot be a ceiling, since prices move. Shares of it would stop a loser whom others' gains cover. So the allotter adds the profits up, and logs the stop as a new policy, which then spreads like any other.

## Self-trades

Checking in the runtime needs all resting orders in one place, which is the second commit again. So orders carry a mark and the venue decides. At a venue without prevention nothing holds, and `groups` says so.

## What failed

- **Seed 59 found a share given twice.** The allotter counted the shares of a round as given, the lane dropped them for a newer policy, and a step down from one was then a step up. It now moves no share of a lane whose round was open when it took stock.
- **A silent member starved a busy one,** at 187,500 of a possible 812,500, since the plan counted on its release. After a second, its share now counts as used.
- **A failed change left the log with a share that the replica lacked.** A change now zeroes the shares of the symbols that it adds.
- **A restore lost a group** that was under 2 s old, since the audit trail lags the snapshots. Replicas now keep the policy's number, and `restore` warns.
- The first planted breach was not caught: the script gave the check a time on another clock, which excused every strategy.

## Cost

`open.toml`, cut to 6 s of calm and 12 s of peak, with new seeds, on 32 cores (AMD EPYC, family 25). Runs alternate. With groups, all 400 strategies are under ample limits on gross and net value, two positions and the loss, and the makers under a second group. Both sides mark their orders against self-trades.

| Groups | Withheld, s | p50, ms | p99, ms | Busy cores | Collections | Emitter moves | Intents |
|---|---|---|---|---|---|---|---|
| Off | 21.0, 1.4, 0.9 | 4.50, 3.25, 3.28 | 16.3, 5.5, 7.1 | 18.0, 15.3, 14.7 | 34, 32, 34 | 92, 0, 0 | 37,876, 37,880, 37,870 |
| On | 1.5, 0.7, 0.3 | 3.48, 3.16, 3.19 | 7.8, 5.5, 5.3 | 15.8, 14.7, 14.3 | 42, 45, 40 | 0, 100, 0 | 37,858, 37,858, 37,889 |

No slowing shows, and the scenario asks for 37,800 intents. The allotter's thread takes 0.04 cores. **There are about a quarter more collections,** probably from the boxed maps of reports and plans. That is the first thing to mend if the tail gets short enough to show it.

Tight limits were not timed. One run of 2,000 strategies in 100,000 symbols under tight limits, on six cores of an overloaded machine, fell far behind and failed. It logged 57,000 shares and 190,000 usages in about 80 s. It was not repeated without groups, so it does not tell whose fault that was.

**Tests.** `DivisionTest`, `GroupLimitsTest`, `GroupScriptsTest`, `GroupsTest`, `RestoreTest`, and one simulated seed in four, where `ShareLogCheck` reads the logs and `GroupCheck` the exchange's reports.

## Ample limits

Spare room was first weighted by use and want at any level of use. A group that used a thousandth of its limit then moved shares 17 times in 3.5 s, one of them sixfold. Those weights now fade below a tenth of the limit, and the same script moves each of its 4 shares once.
