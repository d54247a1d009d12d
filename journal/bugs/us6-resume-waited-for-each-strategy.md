# `resume '*'` waited for each strategy in turn (US6)

**Found by** a model working as a new user. Resuming 400 strategies took 52 to 87 s, and pausing them 6 s.

**Cause.** A lane's leader takes one command at a time, so each lane's strategies were dealt with one after the other. A resume also waited for its outcome and for a replica, before the next began. `pause --cancel-orders` and `retire` did likewise, so slow cancels held up the pause of others.

**Fix.** `Steering` logs all changes before it waits for any replica, 16 of a lane at a time. Those share one proof of the leader, and `SharedLane` sends the entries that wait in one command. If that is refused, each goes alone. `restore` pauses and retires many strategies in a request.

Each row is one run, with a whole cluster, its venue and 400 strategies on three cores of a crowded machine.

| Design | `pause` | `resume` |
|---|---|---|
| One at a time | 24 s | over 60 s |
| 16 at a time, each waiting for its replicas | 7 to 11 s | 9 to 13 s |
| 16 at a time, and the waits last | 7 s | 10 s |
| 48 at a time, and the waits last | 11 s | 11 s |

More at a time was no better, since the cores were full. `status` alone took 2.5 s there.

**Test.** `SharedLaneTest`.

**Left.** `restore` still sends each strategy's saved state in turn, and was not timed again.
