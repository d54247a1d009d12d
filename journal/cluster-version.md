# Upgrading the runtime while it trades

## The problem

Each release took a full stop, with no way back. Nodes of two releases refused each other, the codec always wrote its newest form, and a new leader logged its own rules of replay at once,
so one upgraded node changed the log for all. A replica that met rules of a later release replayed by the old ones and said nothing (Z4).

## The design

| Part | Choice | Instead of |
|---|---|---|
| The version | `Entry.Rules`, which replicas already follow. The lane's state now keeps it too. | A second number, which could disagree with the first |
| Who may meet | A dialer names its range of versions, and is refused if the ranges do not overlap. | Equal wire versions. That number now changes only with a full stop. |
| A new leader | Keeps the log's version. It raises one only to the oldest that it can run under, which is how the last full stop brings in version 3. | Logging its newest |
| The old form | **The codec writes each value in the oldest version that holds it.** A new component is invisible until something sets it. | Handing the cluster's version to every encoder. Not built: the witness, the desks and the commands have no log to learn it from. |
| The end | `cluster finalize` asks every node for its range, and has each lane log `Finalize` and the new `Rules` in one batch. | Raising it once all nodes are new, which would leave no time to go back |

The gateway's log has a version of its own, which `finalize` raises after the lanes'. Its members could have asked a lane, but each would have heard at another position of their log.
A `finalize` that is cut short can be repeated, since the cluster's version is the lowest of all logs. The second release logs an input of its own there once it may.

The codec's rule was already there for deployments, by hand, because their bytes are hashed. `Rules` names a release that knows its version, since the release that must refuse it cannot know what came later.

The first `finalize` counted the simulated exchange as a node. It cannot restart while strategies trade, so no upgrade could have ended. It stands for a venue, and is left out.

## Two runs on real processes

The next release was this one with version 4, a new entry for all replicas twice a second, a rule that changes every replica's hash at each clock, and a new component of the summary.
The load was 200,000 ticks and 300 orders a second, for 40 strategies in two lanes, with a failure timeout of 500 ms. Every node and desk went to the next release, back, and forward again, under `maintenance`.
South was then stopped on the old release, and the cluster was finalized without it.

| Load average, on 32 cores | Requests | Expired | Median | 99% | Over 100 ms | Longest |
|---|---|---|---|---|---|---|
| 150 to 200 | 95,521 | 0 | 7.9 ms | 60 ms | 153 | 355 ms |
| 100 to 120 | 69,732 | 0 | 3.0 ms | 20 ms | 23 | 213 ms |

The times are from cause to outcome, and include the loss of South. The goal that none waits over 100 ms was not met on this busy machine.
In the second run all 23 came at one moment: as a log node entered maintenance, one lane was handed over three times in 80 ms, once back to that node. The cause of that is not known.

South's old log node stopped on its return, and named the release that it needed. On the new one it caught up, and all 40 strategies' hashes agreed.
The new release replayed a strategy across the change to all its logged hashes, and the old one refused to.

## Two releases in the simulator

Making the version a parameter would only have let this build pretend to be an older one. So the test compiles `tools/drill/next-release.toml`, a few edits that add a version, an entry and a rule, and loads that beside the present classes.
The two share only the environment and the strategies. The checks see the second release's log, intents, outcomes and hashes through proxies. They cannot plant damage in its replicas, and do not check its limits or changes.

- A worker that was left on the old release stopped with "no Entry has the tag 103". It sorts records ahead of its replicas, and so met the new entry before any replica had read the rules. It now checks the rules as it sorts.
- At a FIX venue, orders waited 109 ms as a log node entered maintenance. The gateway repeated its lost proposals when it learned of the new term, which is at its own vote, when nobody leads. The next repeat came half a timeout later. It now also repeats at the new leader's first entry.

## The drill on a quiet machine

`python3 -m tools.drill.changes`, with the default failure timeout of 40 ms. Two drills ran at once, each with all its processes on 16 cores, and with no delay on the links. At the FIX test venue there were 20,000 ticks a second, not 200,000.
The host withheld 14, 29 and 6 s of CPU time from the three pairs. Times are from cause to outcome, in ms. No intent expired, and all hashes agreed.

| Drill | Venue | Requests | Median | 99% | Over 100 ms | Longest |
|---|---|---|---|---|---|---|
| `upgrade` | exchange | 42,479 | 2.6 | 14.0 | 0 | 78.2 |
| `upgrade` | exchange | 42,070 | 2.6 | 13.0 | 8 | 100.4 |
| `grow` | exchange | 22,667 | 3.3 | 18.7 | 0 | 86.1 |
| `upgrade` | FIX | 43,919 | 8.2 | 40.7 | 165 | 244.6 |
| `upgrade` | FIX | 43,485 | 8.1 | 45.2 | 110 | 259.6 |
| `grow` | FIX | 23,357 | 9.9 | 39.5 | 17 | 136.4 |

So the waits of 213 and 355 ms did not come back at the exchange. The machine was quiet, and work now returns to a restarted node only after 2 s; these runs do not tell the two causes apart.
The one miss there has a cause. A worker had read from the other site while its log node restarted, and got its emitters 4 ms after it went back to that cold node. It now waits 2 s from then; the drill has not been run again since.

**At a FIX venue the goal is missed.** Nearly all long waits come as a log node enters maintenance, when its logins log out and on again at the other site. In one such handover the lanes moved within 15 ms, and in another the order logins opened 85 ms after the data login.
The simulator, whose code is never cold, stays under 100 ms. The cause is code that the new holder has never run. On a busy machine, with a timeout of 100 ms, the first handover to each process took 103, 143 and 140 ms, and five later ones 18 to 36 ms.
In the second of one such first handover, the process loaded 309 classes, of which 82 were lambdas. That was half of it: see [the gateway's warm-up](gateway-warm-up.md).

## Open

- A node that is stopped by a signal hands nothing over. `maintenance begin` does that.
- Nothing checks that a release leaves its new components zero until the version is raised. A run against the former release's archive would.
- `finalize` cannot see the other desk's release.

## Seams that were left out

**Limits as their own entry.** Its user is a firm's limit that is allotted to strategies, which does not exist yet. For today's limits it would be a second source beside `Deployment`,
which `explain`, `rollback`, `apply` and `restore` all read. An allotment should be an entry for one strategy's replicas, kept in slots of `ReplicaFields`, and checked beside the deployment's limits.

**A lane's table of instruments.** Each deployment already logs the names and sizes of its own symbols. Nothing would read a second table until symbols can be listed or renamed with no restart.
