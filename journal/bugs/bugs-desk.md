# Faults in which the operator was told something false

No order was lost in any of these. Each was an answer that claimed more than the cluster knew. The tests had missed most of them for one
reason: they asked whether the *nodes* did the right thing, and hardly ever whether the *answer* was true.

| Row | What it was | Why the tests missed it | The fix |
|---|---|---|---|
| C1 | Four places each worked out a strategy's state. The status took "the log has granted an emitter" for "it trades", so faulted, paused and halted strategies counted, and it said READY. | Each view had its own tests, and none compared two. `ChangingTest` even awaited "3 of 3 trading" with one paused. | `StrategyState`, decided once in `StrategyDiagnosis`. |
| C2 | The log keeps each halt's id so that a repeat cannot undo its lifting. A node that knew the id answered "logged", and the client took that for "binds". | The simulator drew a new id for every halt, and so did the command. Only a program that kept its key could meet it. | A node answers `LIFTED` if anything that the halt names is free. |
| C2 | The page took 200 characters of reason, and the nodes 120. | The limit was written twice, and each was tested against itself. | Any text is cut to fit. The desk's record keeps all of it. |
| C3 | `Lift` carries the position up to which its operator has seen the log. The desk filled in *its own* present position. | The rule was tested in the simulator, which passed the position by hand. The browser test never left a dialog open. | The dialog lists the halts, and sends the positions of the board that it listed. |
| C4 | The JDK's server has one limit on connections, and refuses the newest. | Every test client sent a whole request and read the answer. | See [the server](../desk-server.md). |
| C5 | A listing had a gap only if a lane had no leader. A lane that has lost history has one. | The halted lane was tested down to its alert, and not through the runbook's next step. | `Survey.doubt`, for every listing, `export` and `explain`. `LostHistoryTest` restores real nodes from an old copy. |
| C6 | One record cancels a whole linked group. The lane counted records, and the trail counted legs. | The one test of the counter compared it with the number of records. | The lane counts legs. |
| C7 | A node refused a name that it did not know. After a blackout it knows none, and all nodes agreeing made the refusal look certain. | Halts by name were tested on a whole cluster, and blackouts with halts of all. | Only a lane's leader can say that a name is unknown. Without one, the halt is latched on trust, and the answer says so. |
| C8 | `site-gone` went to both lanes at once, and each judged for itself. With both of a pair handed over, each emitter went home. | The refusals were tested on one lane, where refusing and changing nothing are the same. | The desk looks at all lanes first. |

## The key that was used before

| Option | Why not, or why |
|---|---|
| Drop keys, so that each request is a new halt | The command sends one halt to both desks. A desk that was paused reads its copy when it wakes, perhaps an hour after the lifting, and would halt the firm again. |
| Halt again when a key was lifted | The same, since a late copy and a reused key look alike. |
| **Refuse, with NOT HALTED** | The late copy changes nothing, and a script with a fixed key learns at once. |

A log node that is cut off may have read a halt and not its lifting. So "logged" counts as it stands only when the lane's leader has answered too.
Otherwise the client gives the halt once more, under a new id, unless [its key is known to be new](se8-one-halt-with-two-ids.md).

## A closed market

The first wording counted a strategy as not trading before the open: "READY: 0 of 2 trading". That is true, but two tests and one of the fault
scripts wait for "READY: 2 of 2" before they open the market, and so may users' scripts. The line now keeps its numbers and changes its verb.

## Others of the kind

- `vouch` reported a refusal, with the exit code that means "nothing changed", after the other lane had taken it.
- `explain` said "no such order" in a lane that has no leader or has lost history.
- `export --partial` through a desk did not say what it had left out. Only the one that reads files did.
- Listings passed for whole while a strategy's replicas differed, or while the worker that gave them was seconds behind.
- A desk's own bug went to the client as a Java exception's text.

## Left

A cancellation that is proposed twice is counted twice, while the trail lists it once. It takes a control link that breaks between the commit and
its news, a grant that survives that, and a replica that has not read the first record yet. Counting exactly would need the ids in the lane's summary.

## An export during a change of leader

Once lanes chose their leader by delivery, they changed leaders with no fault. A survey in which one member had stepped down and the other had not yet
won showed no leader, so `export` called its answer incomplete, and other commands could refuse. `KeptFormatsTest` met it once, on a busy machine. A desk now looks again, for
up to 0.5 s, if a lane that was led a moment ago has no leader. No test provokes the gap on purpose.

## Maintenance that ended with an alert standing

`MaintenanceTest` once found `PartSlow` for a worker just after `maintenance end` of its log node. Its last renewal had waited 1.2 s. `maintenance end` now
also waits until the leader finds nothing amiss with the workers that the node is or feeds.
