# Deploying and changing 400 strategies while the market runs

## The problem

`apply` deployed 400 strategies into an open market of 50,000 ticks a second, and 3,414 intents were cancelled unsent. A strategy's log began at its
deployment. Its replicas loaded one after another, and then decided on ticks that were seconds old. The manual called that a limit. Nobody had tried the peak.

## A late start

| Option | Why not, or why |
|---|---|
| Load the replicas before the deployment is logged | A worker would hold state that the log does not know, for a command that may be killed. A worker that restarts has the problem again. |
| Deploy paused, and resume when ready | The command's death leaves strategies paused, and `onOpen` would have its orders denied. |
| The leader logs a start when a replica is level | It needs new state in the log node and its summary, to say what the first grant already says. |
| **The replica waits for its own first `Fenced`** | It is in the log, so both replicas start at one position. It also proves that an emitter can send. |

Only the last was built. `Entry.LateStart` follows a deployment if the market is open, so no older log has one. A strategy that is deployed before
the open still sees every tick, and can be compared with a backtest. The price is that one which is still loading at the open can let its first intents expire. While it waits, a replica notes prices, which
[closed a hole in the price band](bugs/bugs-books.md#orders-before-the-first-tick).

## What the peak showed

Each row is one run on one 32-core machine: 2,000,000 ticks a second, 8,000 symbols, 4 workers a site, and 40 strategies that were already trading. The 400 have the reference
load's mix, with 40 symbols and 8 MB each. Times include the command's own start. Cancellations count all 440.

| Build | Deploy | Parameter | Upgrade | Rollback |
|---|---|---|---|---|
| The late start | 9.5 s, 0 cancelled | 7.5 s, 1 cancelled; standbys up to 3 s behind, and not ready for over 10 s | not reached | not reached |
| And a changed replica keeps its stream | 9.0 s, 0 | 6.9 s, 0 | 57 strategies cancelled some; standbys 9 s behind | not reached |
| And upgrades in place | 8.9 s, 0 | 5.6 s, 0 | 12.3 s, 7,583 | 2.4 s, 0 |
| And fewer compilations, and standbys that give way | 9.3 s, 0 | 6.1 s, 0 | 9.9 s, 0 | 2.1 s, 0 |
| And symbols in a map | 6.4 s, 0 | 3.6 s, 0 | 7.0 s, 0 | 1.7 s, 0 |

**Streams.** A replica left its worker's stream for a dry run or a change, opened another, and joined again. Each change of members makes a stream start over and drop what is on its way.
Now the replica is held where it is, and its backlog fills. It leaves only if its symbols change, or the held backlogs take a quarter of the budget, as during a long copy.

**A wrong guess.** The upgrade's cancellations began with the dry runs, which each copied 8 MB, so the copies were blamed. An upgrade now runs in place, and is undone and repeated on a copy only if
`onUpgrade` reads the old state or fails. Both ways give the same hash, so it needs no new rules. That spares a large strategy its seconds of copying, but the cancellations stayed.
Processor time by thread showed why: for six seconds the workers' compilers took 18 to 20 of the 32 cores for the new classes. With the JVM's options changed they take 7 or 8, for four seconds.

**The seconds before anything happened.** A rollback took 2 s, and a parameter 6, with the cluster at ease for the first 4. The desk looked up each of 16,000 symbol names in a list of 8,000, four times over.

## Why the tests missed it

The simulator deployed everything before its faults began, and loading took it no time. It now deploys one strategy among the faults in a fifth of its seeds, and it rolls back and acknowledges.
`ChangeScriptsTest` deploys while both workers are off, and counts the streams that a change opens. No test in CI runs at the peak.
