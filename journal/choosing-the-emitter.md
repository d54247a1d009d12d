# The emitter is chosen by the measured time from tick to order

## Problem

The leader judged a worker by whether it renewed, and by a lag of 200 ms. So it called emitters home to a worker that could not send
(E4), revoked and regranted a right that nobody else could use (E8), and ignored a twin that was 100 ms quicker.

## What is measured

Each replica times the log's clock entries, which stand among the ticks, against the time at which an order would reach the venue.
Both twins time the same entries. Sampling the log time reached at each renewal would have added up to 8 ms of sawtooth, against a
goal of 5 ms. A renewal that is slow to come back, or an echo that is overdue, counts as delay too.

## When to move

A threshold on the difference either chases noise or sits out a steady 6 ms. So the excess over the twin is summed, and the right
moves when the sum equals what a move costs. That alone would never notice short stalls that recur, since the sum drains between
them, so those are counted separately.

| Change | `sim --seeds 2 --slow` |
|---|---|
| The old rules | 313 of 504 hold |
| These rules and the new leases, with the log's commit on any two of three | 495 of 504 |
| A slight excess counts for at least a fifth; the twin's recent worst is the measure; further work on the log | 508 of 512 |

The four that are left are a log node that is itself slow: `process north.log` rising to 12, 25 and 60 ms, and with hiccups of 25 ms.
Seed 3, with the final rules, holds 507: the same four at South, and 12 ms intermittently. Nothing expires and no order waits 50 ms, but p99 is 18 to 21 ms against a bound of 16.4. With some seeds a site's loss also passes 60 ms, by up to 3.

On real processes, with 8 strategies on a busy shared machine, one run each. Release 1 stopped some or all of them for up to 10 s in each.

| Fault, for 10 s | Longest wait | Changes of emitter |
|---|---|---|
| 25 ms more each way between the sites | 68 ms | 8 |
| 60 ms more from North to South | 94 | 4 |
| 50 ms more from a worker to its log node | 25 | 4 |
| 60 ms more from a log node to its worker | 98 | 4 |
| North down, and the witness 50 ms away | 172 | 4 |

## False failovers against failover time

Simulated, 12 seeds of 8 s with 4 strategies. Each log node and worker pauses about every 150 ms, for a time that is Pareto
distributed (shape 1.3) from 4 ms, up to 60. The failover is a 3 s pause of a site, with no noise.

| Timeout | Failover, median and worst | Moves under noise | p99 under noise, mean |
|---|---|---|---|
| 20 ms | 46, 47 | 200 | 48 ms |
| 30 ms | 49, 55 | 236 | 45 |
| **40 ms** | 59, 63 | 236 | 45 |
| 60 ms | 79, 82 | 154 | 53 |
| 100 ms | 119, 122 | 20 | 50 |

The guess was that false failovers cost latency, and should be made rare. They do not, now that one takes a single commit: with
a tenth of the moves, p99 is no better. So the default stays, and the number of moves is a poor figure by itself.

With pauses from 8 to 25 ms, too short to end a lease, judging against the twin's recent worst cut the moves from 86 to 48, at the
same p99 of 29 ms. Following the worst more slowly gave 56, and remembering it for 1 s rather than 0.4 s gave 51.

Separate machines, whose network stalls for up to 150 ms, told another story. The reference load with no fault saw 328 changes of emitter
in one run and 1,795 in a later one, against 610 in release 1, and 3,152 with 2% packet loss. Nothing expired. Most were moves for short
stalls, followed by a return: such stalls did not count as trouble, so no back-off applied. They do now, and the back-off grows fourfold.
A holder may also stall for as long as its twin has lately. In the noise of the table that halved the moves at 40 ms, from 236 to 118,
for a p99 of 46 ms instead of 45. These last rules have not been run on separate machines.

## What went wrong

- A late echo used to end the exchange session, and with it every right. Now it only holds orders back. The tie-break had leaned
  on that to see which site could trade, and a scripted test noticed.
- A twin was at first granted only if it was less behind than the holder had been silent. In a cold start at the reference load the
  standbys were 6 s behind, and the grant came 4 s after the site died. A standby is fed last, so it did not catch up meanwhile. After
  200 ms of silence any twin will now do. A scripted test had objected to the first rule, and was wrongly adjusted. It is restored.
- On real machines, hiccups of 100 ms still cost 30 to 60 ms of p99. The likely cause was a return to the stalling side whenever its
  twin was briefly slower. A side's recent trouble now counts against it for 2 s.

## Do the moves feed an overload? (E7)

On a slower host the reference load moved 176 to 496 emitters in its opening, with a p99 of 270 ms against 6 to 19 ms on `451312d`. The guess was that the moves
caused this: a standby made emitter while behind, or a handover in the peak. To test it, one build had switches that turned off every move for speed, of emitters and of lanes,
and made a silent holder keep its right for 500 ms.

A quarter of the reference load (100 strategies, one worker a site, 8 s of calm and 16 s of the peak) ran on six virtual machines of 8 cores, the variants in turn. Each figure is one run's p99 in ms.

| | 500,000 ticks/s | 1,200,000 ticks/s | CPU seconds |
|---|---|---|---|
| `451312d` | 6.4, 7.4, 8.5, 9.0 | 12, 16, 18, 26 | 264 to 324 |
| `ff1425f3` | 12, 15, 16, 21, 45 | 87, 160, never sent | 432 to 575 |
| The same, and emitters stay | 13, 21, 23, 39 | 50, 204, 434 | 416 to 507 |
| The same, and lanes stay too | 9, 19, 20, never sent | 59, 329, 427, never sent | 415 to 537 |
| With the JVM's options that compile less, 14 runs a load | 7.8 to 11.4 | 11.5 to 21.6 | 215 to 279 |
| `451312d` beside those, 4 runs a load | 6.4 to 9.0 | 8.6 to 21.9 | 246 to 333 |

So the guess was wrong. Staying was no better, and the cause was a fixed cost in CPU, which went with the compilers' work. With that gone, no emitter moved in the measured window of any of the 28 runs.

The moves bought nothing either, and most had one reason: "keeps falling behind its twin for a moment". With equal noise at both sites, four spells against none come about by chance, and the twin's
worst was remembered for only 0.4 s. A lane's regret was likewise a random walk that was cut off below, so it had to reach the price sooner or later.
Now each side's stalls count against moving to it for about 5 s. A spell counts only if it is worse than the twin's, and a lasting excess still moves the right within a second.

Simulated, 16 seeds of 8 s with 4 strategies. Every log node and worker pauses about every 150 ms, for 8 to 25 ms.

| | Moves | Terms | p99, mean |
|---|---|---|---|
| Before | 116 | 66 | 27.4 ms |
| No move for speed at all | 50 | 11 | 27.2 |
| Any delay of the twin is its noise | 68 | 11 | 27.4 |
| **Only a delay that the other side did not share** | 79 | 11 | 27.4 |

The third row lost the sweep six cases, 502 of 512. A slow log delays both twins, and a site that was still starting looked very late, so the healthy side was taken for noisy.
The last row holds 508. In the 28 runs above, half of them with these rules, recalls for erratic delay fell from 49 lines of the timeline to 10, and handovers for speed from 5 to none. The recalls were all outside the measured window.

With pauses of 10 to 150 ms the count hardly changed, from 162 to 152 moves and at 121 terms, since those follow a silence. These rules have not been run on separate machines.

Four cases of the sweep still miss, all with a slow log process: rising to 12, 25 and 60 ms, and 12 ms intermittently. Their p99 is 18.3 to 19.8 ms against 16.6. Halving the emitter's margin
made two of them worse. Cutting the leader's margin to a flat 2 ms brought one to 16.9, and none within the bound. Neither was kept.
