# A worker reads from the other site's log node

**Problem.** With `north.worker1` and `south.log` down for 6 s, the log had a majority and `south.worker1` was sound, yet about 2,800 intents expired. A worker read only its own site's log node.

| Question | Chosen | Why not the other way |
|---|---|---|
| Who decides? | Both. The worker dials when its node is silent, and the leader answers only if it and the witness miss that node. | A worker alone cannot tell a dead node from a split, in which only one site may trade. |
| Always, or only once the twin is down? | Always | A worker that had stood still for minutes would have them to replay when it is needed. The price is its stream on the link between the sites, which was not measured. |
| Does a guest get its emitters back? | No | It has to change log nodes again, and its orders would cross between the sites twice. |
| When does it go back? | The leader hangs up once that node has served for a second and caught up. The worker keeps its own link open throughout. | Dialing a cold process afterwards would stall a guest that emits. |

**What went wrong.** A worker left a log node that ran but had no majority, and so carried a halt across a split. Such a node now answers renewals with `Control.Running`.
A guest that went back got its emitters 4 ms later, from a cold node. It now rests for 2 s.

The checks of P5 took a worker for cut off whenever its log node was. They now allow this one other way to a majority.
The simulator's counts a guest from when it is admitted: in seed 1343 one sent under a lease that still ran, just before its first renewal there.

**Result.** On real processes, two runs on a busy machine: nothing expired, and the longest waits were 215 and 211 ms.

**Left.** At a FIX venue a worker sends only through its own site's gateway, so a guest cannot trade if that died with the log node.
