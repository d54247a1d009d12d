# Showing that each rule is tested

A simulator that passes says little until it is seen to fail. Each rule of takeover and commit had to be dropped in turn,
and some check had to notice.

## Where mutants live

| Option | Outcome |
|---|---|
| Flags in production classes | Not tried: each is a branch on a hot path, and a way to switch safety off. |
| Patch files | Not tried: they break when a nearby line changes. |
| A text replacement that ignores white space, compiled ahead of the build | Chosen. All 52 run in 38 s on 6 cores. |

## Which check is the gate

The first plan was a seed range for each mutant, with a scripted test only where seeds failed. The surveys changed that.

| Simulator | Seeds | Caught for a fitting reason |
|---|---|---|
| First | 1..2,000 | 35 of 52 |
| With a check of each cancellation against the log, and pauses inside a round | 1..10,000 | 39 of 52 |
| The same, after two unrelated fixes | 1..10,000 | 39 of 52 |
| At `bd9ad54`, with tighter checks and trusted snapshots | 1..10,000 | 37 of 52 |

The lowest catching seed is not stable. Between the first two surveys `ANY_FENCED` moved from 724 to 3,083, and
`TRIM_UNAGREED` from 618 to 1,803. The last survey lost `SEND_AFTER_CANCEL` and `VOTE_FOR_WORSE_LOG`, which only seeds as
high as 5,034 and 6,778 had caught. Nine of the 14 commit mutants survive 10,000 seeds. So every mutant has a scripted test,
which is the gate, and seeds are a measure of the simulator.

## What went wrong

- Counting any failure as a catch gave 37 in the first survey. `FORGET_TERM` tripped a check on a message's format, and
  `DECIDE_WHILE_RECOVERING` a stall that any bug could cause. Each mutant now says which failures count.
- The same filter found a real bug: a seed that failed under `FORGET_VOTE` for a reason of its own
  ([bugs-mutants.md](bugs/bugs-mutants.md)).
- The first test for `LEG_JUDGED_ALONE` passed with the mutant. The fake clock stood still within a round, so a pause could
  not fall between two legs. The simulator was blind for the same reason.
- `VOTE_FOR_WORSE_LOG` looked redundant behind the pre-vote. Seed 6,778 lost a commit without it.
- `DECIDE_BEFORE_OWN_SYNC` and `RESTART_KEEPS_EPOCH` edit two mechanisms each. The store caps the commit position at what
  is durable, and a worker gives up any grant that it meets before its replica is ready.
