# OP1, PR4: a lagging replica's books passed for the present

Found by a review. `positions` said +190 where the exchange had -1,070, with an age of 1 ms and exit code 0. `exposure`, `orders`
and `show` did the same.

**Cause.** The age was the worker's lag, which leaves overloaded replicas out. A worker with only such replicas reported a lag of 0.

**Fix.** Each answer carries its own replica's log time, and is dated by the exchange's clock or the lane's, whichever is later. If it is old or missing, the twin is
asked. If both are more than a second further behind than a ready replica may be, the answer says `INCOMPLETE` with its age, and exits with 1. The dashboard leaves such a
strategy out of its sums, and says so. A replica that is known to be wrong answers nothing.

The same kind elsewhere:

| Command | Was | Is |
|---|---|---|
| `show`, `inspect` | Any replica's view, unmarked | As above. `show` also marks a lane that is halted or has no leader (OP16). |
| `set-positions` | The standby's old fills, in "that gives" | Rehearsed on the fresher replica, and marked if that is old |
| `resume` | "is running", from a replica that had yet to meet the fault | Waits for one that has reached the lane's time, unless there is a pause or a fault to end |

**Test.** `LaggingBooksTest`, `LostHistoryTest`, and in `SlowStrategyTest` `booksOfAStuckReplicaAreAsOldAsItIs` and `workerWhoseReplicasAreAllStuckReportsTheirLag`.

**Rerun.** `overloaded-positions.sh` and `positions-of-a-lagging-replica.sh` exit with 0.

**Cost.** 16 bytes a strategy in an answer, and a second round of questions while a replica is behind. Books count as old after about a second, where it was five,
and so also while the exchange is out of reach.
