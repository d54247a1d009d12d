# Bugs that the simulator found

A seed replays only at the commit that it ran on, so none is quoted here.

## Fixed

| Symptom | How found | Cause | Fix |
|---|---|---|---|
| An order left 340 ms old against a limit of 50 ms (P7). | 7 seeds in 10,000 broke the age check; the two traced had the exchange's disk stalled for over a second. | The exchange shows no time past its journaled reservation. Echoes carried that frozen time, so emitters took old intents for fresh. | No echo is sent while the shown time stands still. |
| Workers waited for a jar for good. | Several of 7 seeds in 10,000 made no progress after one site's disk was lost, had recovered, and then the other's was lost. | A log counts as recovered before its node has replayed far enough to know which jars it lacks. The second loss took the only copy. | Jars are kept in the archive directory. |
| A rebuilt strategy never loaded at one site. | 1 seed in 10,000, with two planted divergences. | With both snapshots past the last agreed checkpoint, the log was trimmed up to that checkpoint. The rebuild deleted the snapshots and had nothing to start from. | The log is trimmed only below a snapshot that is itself agreed. |
| Committed entries were lost with one log disk. | 1 seed in 35,000. | A site stayed gone until one of its workers' leases committed. Its log node came back alone and dropped out again, the witness kept nothing for it, and the other site's disk was lost. | The leader logs `SiteBack` once the log node is in touch. The witness drops entries only as far as the applied log says that the site is gone. |
| Both twins carried the same diverged state, undetected. | 2 seeds in 10,000. | A worker with no snapshot fetched its twin's newest, taken between a divergence and the next comparison. | Only trusted snapshots are served. |
| A strategy stayed suspended as not deterministic, however often it was rebuilt. | About 2 seeds in 10,000. | A diverged snapshot lay below the agreed position: it was taken while replaying old log or while its site was gone, or came from a backup. | A rebuild restores only trusted snapshots. |
| A rebuild deleted the only snapshots. | 1 seed in 100,000. | One twin fetched a snapshot that was not agreed yet, the other lost its disk, and a rebuild followed. | A fetched snapshot is trusted, and untrusted ones are deleted only once their replacement runs. |
| A log member could never catch up or be repaired. | 2 seeds in about 95,000. | A member with flipped bits ended recovery while its slow read of older segments was still finding damage. The other site's disk was then hit. | A recovering member that has seen damage reads its whole log first. Damage that gives no sign is still found only by the slow read. |
| A strategy that was deployed just after a halt of everything saved orders. Its emitter held them. | About 1 seed in 10,000. | The leader repeats a halt of all behind each deployment, but looked for one only in the committed log. The repeat also came after the open, and could fall into the next batch. | The leader counts its own uncommitted halts. A deployment, its halt and the open share a batch, in that order. |
| The archives lacked a stretch of old log. Trading was not affected. | 1 seed in 50,000. | A recovering member took its peer's summary and archived a damaged segment that it had yet to repair. The peer's disk was lost before it archived its own copy. | A recovering member trims nothing while damage is known or suspected. |
| A sound change was refused as "changed meanwhile". | 1 seed in 50,000. | A leader woke from a pause and checked the command against its old state, before it heard that it was deposed. | A refusal waits for the next commit. A deposed leader answers "try again" instead. |

## Trust in snapshots

The three snapshot bugs had one root: "at or below the agreed position" vouched for state that was never compared. The
first response was to keep the simulator's faults out of those cases, which hid them. They are back in, and a snapshot now
carries a mark of [trust](../../docs/internals/snapshots.md#trust).

It is not enough for a replica to have published a hash at the agreed checkpoint: the log may have heard from an earlier
replica at that worker. So the log tells workers the agreed hash, and each compares its own. The price is that a wiped
worker fetches the twin's older snapshot, and replays more, when the newer was taken while it was away.

A write planted during a rebuild still looks like code that is not deterministic, and waits for a second `rebuild`.

## Mistakes in the simulator itself

- An ambush inside a send made the operator encode a message into the buffer that was being sent. The link now copies first.
- A second `Session(open)` was taken for a repeated input. A late deployment logs it again on purpose.
- An order sent into a dead connection was judged by the clock of the exchange's next life, which had jumped.
- A site without a majority, and then its worker without the site, were timed as one cut. A renewal can cross both in turn.
- A deployment refused because a wipe took its jar counted as a failure. The operator now uploads again.
- A planted write that a change had dropped was still held against a replica that replayed from before that change. It is right by the
  time it can be granted, so the mark is now a breach only from the checkpoint at which its source healed.
