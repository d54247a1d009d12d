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

## Every rule of the model

Twelve broken rules of the model had no mutant in the code, and now do. Of the 30 that stand for the model's rules, 23 failed one of the first 32 seeds as the faults were. Five more needed a new fault, or in one case a mutant that did not simply crash, and then failed by seed 84:
a venue that forgets a request which it has answered, and answers that are held through two takeovers.

`TAKEN_IS_ANSWERED` and `OVERTAKEN_FIRST_ONLY` matter only if an intent that was given up is fresh again for the next emitter. That can be, because the gateway gives up a waiting intent a little early. A fault now aims at that moment.
Its first form cut off the whole venue and caught nothing in 296 fitting seeds, probably because strategies then have no prices there. With only the order logins refused, seed 5206 caught both. The search skipped seeds without two venues, a strategy with legs at both, and a long age limit.

## What a seed costs

The first 180 seeds cost 2.7 CPU-seconds each on Java 17, much of it for the compiler. Once warm, Java 25 with huge pages and a fixed heap takes 0.8 to 1.0. The profile is flat: no method has over 5%, and most is the product's own polling. Nothing was taken out of the checks.
