# Bugs that the simulator found

A seed replays only at the commit that it ran on, so none is quoted here.

## Fixed

| Symptom | How found | Cause | Fix |
|---|---|---|---|
| An order left 340 ms old against a limit of 50 ms (P7). | 7 seeds in 10,000 broke the age check; the two traced had the exchange's disk stalled for over a second. | The exchange shows no time past its journaled reservation. Echoes carried that frozen time, so emitters took old intents for fresh. | No echo is sent while the shown time stands still. |
| Workers waited for a jar for good. | Several of 7 seeds in 10,000 made no progress after one site's disk was lost, had recovered, and then the other's was lost. | A log counts as recovered before its node has replayed far enough to know which jars it lacks. The second loss took the only copy. | Jars are kept in the archive directory. |
| A rebuilt strategy never loaded at one site. | 1 seed in 10,000, with two planted divergences. | With both snapshots past the last agreed checkpoint, the log was trimmed up to that checkpoint. The rebuild deleted the snapshots and had nothing to start from. | The log is trimmed only below a snapshot that is itself agreed. |

## Open

All come from one root: a snapshot at or below the agreed position is trusted whether or not its own history was ever
compared, and a fetch takes the twin's newest snapshot whether or not it is agreed. The simulator's fault model now stays
out of these cases.

| Symptom | Takes | Seen |
|---|---|---|
| Both twins carry the same diverged state, undetected. | A worker with no snapshot fetches its twin's, between a divergence there and the next comparison. | 2 in 10,000 |
| A strategy stays suspended as not deterministic, and a rebuild does not help. Emptying that worker's disk should. | A replica diverges and takes a snapshot while replaying old log or while its site is declared gone; or a backup brings a diverged snapshot back. | 1 in 10,000 for each of the first two |
| A rebuild deletes the only snapshots and the strategy stays suspended. | One twin fetches a snapshot that is not agreed yet, the other then loses its disk, and a rebuild follows before they agree. | 1 in 100,000 |
| Committed entries are lost with one log disk. | A site declared gone has its log node back but no worker yet, so it still counts as gone. It drops out again, the witness keeps nothing for it, and the other site's disk is lost. | 1 in 35,000 |

## Mistakes in the simulator itself

- An ambush inside a send made the operator encode a message into the buffer that was being sent. The link now copies first.
- A second `Session(open)` was taken for a repeated input. A late deployment logs it again on purpose.
- An order sent into a dead connection was judged by the clock of the exchange's next life, which had jumped.
- A site without a majority, and then its worker without the site, were timed as one cut. A renewal can cross both in turn.
- A deployment refused because a wipe took its jar counted as a failure. The operator now uploads again.
