# `resume '*'` waited for each strategy in turn (US6)

**Found by** a model working as a new user. Resuming 400 strategies took 52 to 87 s, and pausing them 6 s.

**Cause.** A lane's leader takes one command at a time, so each lane's strategies were dealt with one after the other. A resume also waited for its outcome and for a replica, before the next began. `pause --cancel-orders` and `retire` did likewise, so slow cancels held up the pause of others.

**Fix.** `Steering` logs all changes before it waits for any replica, 16 of a lane at a time. Those share one proof of the leader, and `SharedLane` sends the entries that wait in one command. If that is refused, each goes alone. `restore` pauses and retires many strategies in a request.

Each figure is from one to three runs, with a whole cluster, its venue and 400 strategies on three cores of a crowded machine.

| Design | `pause` | `resume` |
|---|---|---|
| One at a time | 24 s | over 60 s |
| 16 at a time, each waiting for its replicas | 7 to 11 s | 9 to 13 s |
| 16 at a time, and the waits last | 7 to 9 s | 10 to 14 s |
| 48 at a time, and the waits last | 11 s | 11 s |

More at a time was no better. `status` alone took 2.5 s there. On seven cores that other work shared, `pause` took 5 s and `resume` 20 s.

**Test.** `SharedLaneTest`.

**Left.** `resume` still takes longer than `pause`, and was not timed on a quiet machine. A guess, not measured: the rest is the workers' own, since each makes a new replica for a resume, one at a time.

`restore` still sends each strategy's saved state in turn, and was not timed again.
