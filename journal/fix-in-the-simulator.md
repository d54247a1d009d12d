# The simulator trades at a FIX venue

The gateway's own seeded test had stand-ins for lanes and workers, and 13 kinds of fault. None touched a disk, and no wall clock was wrong by more than 300 ms.

## Options

| Option | Verdict |
|---|---|
| More faults in that test | It would repeat the simulator's faults, its limit on lost data and its checks. |
| A FIX venue in a share of the usual seeds | A FIX seed takes 1.3 CPU-seconds against 0.2, and every seed would have changed. |
| `sim --fix` | Chosen. The venue takes the exchange's node, so each fault and check applies as it is. |

The venue's numbers and books live on a machine that no fault reaches. A crash of its node then ends its connections and loses nothing, with no journal to write.

## What it found

32 of the first 300 seeds failed. None lost or repeated an order.

- **A wrong clock stuck.** A member that started with its wall clock days ahead carried that time into the log for good. A monotonic clock that drifted or stood still left a member up to seconds ahead. [The gateway's clock](fix-sessions.md) was redesigned.
  Its first new form opened a day in 1970 if no Logon had come yet, and let two wrong clocks outvote the venue. Seeds found both.
- **The view of the gateway was chosen by its commit position,** which a member that has just woken knows before it has applied anything. It is now chosen by the time of its state.
- **Small disks stayed full.** The gateway's summary has 40 to 220 KB, and a disk of 700 KB keeps a reserve of 88 KB, so nothing could be trimmed. A real disk of 4 GB keeps 512 MB. This was taken as a fault of the seed's sizes, and a FIX seed's small disks have 2 MB or more.
  So those disks seldom fill by themselves. The faults that fill a disk still apply.

One check was wrong. It did not count an order as taken that the gateway itself had refused, so it misjudged that order's later legs.

## Mutants

With the usual faults and three simple ones, 50 seeds missed a counter that goes back and an answer that is taken for lost. Those need a venue that loses its numbers, and answers that are still owed when the next holder has logged on. Both are faults now.

Of the gateway's 23 mutants at the time, seeds caught 14, and three more failed a seed by a stop of all progress. Six were missed in 50 to 150 seeds: `FIRST_CUT`, `HEARTBEAT_BEFORE_CUT`, `GATEWAY_NO_EPOCH_CHECK`, `REPORT_OUT_OF_TURN`, `HALT_NOT_TOLD` and `GATEWAY_LEADS_IN_MAINTENANCE`.
A fault and a check were then added for the first and the third, and not tried against them.
