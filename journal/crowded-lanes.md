# Thousands of light strategies

**The problem.** Quiet replicas no longer got a turn for each clock entry, but 16,000 of them still did not become ready at a 40 ms timeout: after 80 s, 322 had a ready standby.
The lanes' threads were 51 to 75% busy before any tick. A profile at 4,000 and a reading of every loop over a lane found these.

| What visited every strategy | How often | Now |
|---|---|---|
| A renewal, twice | 100 times a second | Only those that have stirred since the last one. The rest share one figure. |
| `Granter` | Whenever a lease might end, and every 5 ms while any right was free | When a lease has really ended. Other full passes rest in proportion to the lane. |
| `OrderFlows`, repeated proposals | 50 times a second | In slices |
| `SitePace` | 100 times a second | Only if a worker lags |
| Whether a site is able, and whether a stream feeds an emitter | 100 and 200 times a second | Paced by the lane's size |
| A loaded replica joined its stream, which woke all and started it over | For each replica | In batches |
| Sums for the status, a quarter of a worker's thread | For each part of 64 strategies | For the first part |
| Dealing a checkpoint | In one go | 256 replicas at a time |

Hashes that waited for their turn to be compared were objects, and outlived the nursery. Without them the old generation grows by about 0.25 MB a second, not 1 MB.
A replica with rare ticks now rests straight after one, which saves the turn for the next clock entry.

**Numbers.** 4,000 strategies in one lane of one worker, at 20,000 ticks a second, on a shared machine with a load average of 35 to 55. One run each, and no change was timed alone.

| After | Worker's thread | p99 of single seconds | Grants beyond the first |
|---|---|---|---|
| The passes | 72 to 74%, under a profiler | | |
| The status and the hashes | 56 to 57% | 3 to 57 ms | 5,558 |
| The checkpoint and the rest | 48 to 50% | 7 to 27 ms | 6,242 |

All three were READY at the end, and nothing expired in the last two. That is a worker's share of 16,000 strategies in two lanes, but half a log node's. **The whole 16,000 has not been run since.**

**What is left.** Rights still move, most of them while the fleet is deployed, when a growing heap had a full collection of 459 ms. Afterwards a lease still lapses every few seconds.
A worker's young collections take 7 to 26 ms at this size, about twice a second, and most of the garbage is the status that the desks ask for. Each checkpoint still gives every replica a turn.

**Many symbols (F6)** needed no further change. With 200 strategies of 5,000 symbols no right moved, nothing expired and no log node had a full collection. The p99 was 55 ms against the case's 50, while the host withheld 384 s.
