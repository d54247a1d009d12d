# Starting again from a copy

## The problem

A halted lane, or the loss of both sites' disks, meant deploying every strategy afresh: positions could be typed in, but all state was lost.
Putting old directories back under the nodes does not work. The venue knows epochs and orders that the old log lacks, and the lane halts.

## Options

| Option | Verdict |
|---|---|
| Copy snapshots into the new workers' directories, with new headers | No new code on the path of a start. But the image holds the old log's positions, epochs and order IDs, both sites must be seeded alike by hand, and the new log could not be replayed from its start. |
| A log entry that carries the state | An entry has at most 1 MiB. |
| **The state as a data set that the deployment names** | Chosen. It is checked by its hash, durable at both sites before the entry, and a replay from the deployment gives the same hashes. |

The price is that a worker holds the state twice until the data set is detached and freed, and that it travels at `snapshot_rate`.

Only the strategy's own words and its timers are saved. I first meant to run `onStart` and lay the state over the result, but a timer that a tick had set
would then be gone while the state said that it was set. So the timers are saved too, and a new callback, `onRestore`, takes the place of `onStart`.

## Reconciling

The venue's positions go into the first deployment, not into a later `set-positions`, so no replica ever exists with the copy's positions.
Adopting the venue's open orders was rejected: an order's ID is the position of its cause in the old log, and reports about it would
belong to no epoch of the new one. `restore` refuses until the venue lists none.

A snapshot names its own deployment, so the copy needs no log. It is not replayed forward either, even where a log is at hand: with a halted
lane the log's end is exactly what cannot be trusted.

`RestoreTest` does all this on real processes, with a dropped symbol, a data set, a timer and a resting order. It was not tried with gigabytes of state.

## Restraints, and which snapshot

A restore dropped single strategies' halts, and its last step was `lift --all` (Z6). A snapshot knows only that a strategy was halted, not by whom, and nothing given after it. So restraints now come from three places:
every sound newest or chosen snapshot, the end of the audit trail, and the nodes' files of latched halts. The last was missed at first, though it is the usual case: the halt before a restore is given when the majority is gone.
A restraint that was ended after the snapshot comes back too, since the code or setting that ended it is lost with that change.

The newest snapshot was preferred even if no twin had checked it. A replica that went wrong is one reason to restore, so the checked one is now the default. It can be days older at a site that ran alone, which is what `--unchecked` is for.

## A suspension as not deterministic

A restore let such a strategy trade. The lane derives the verdict from hashes, and a backup holds neither those nor the lane's summary.
Keeping the hashes in the audit trail would add entries for every checkpoint, and a second judge of them. An automatic halt would come back by itself, but would outlast the `rebuild` that ends the suspension.
So the leader logs `ChangeEntry.Doubt` once in a term, which only the trail reads, and a restore pauses the strategy. A doubt that is logged just behind a `rebuild` errs toward a pause.
