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

All three were READY at the end, and nothing expired in the last two. That is a worker's share of 16,000 strategies in two lanes, but half a log node's.

**What is left.** Rights still move, most of them while the fleet is deployed, when a growing heap had a full collection of 459 ms. Afterwards a lease still lapses every few seconds.
A worker's young collections take 7 to 26 ms at this size, about twice a second, and most of the garbage is the status that the desks ask for. Each checkpoint still gives every replica a turn.

**The whole 16,000.** Profiles at 6,000 and 16,000 found more. No change was timed alone.

| Found | Now |
|---|---|
| A lane of 8,000 weighs each strategy every 160 ms, so two bad moments counted as one long spell | Time that nobody saw lengthens no spell, and losses fade in it. With 1% of the looks bad at each site, `JudgeTest` moves 12 of 8,000 jobs, not 444. Mild slowness takes about a second to move one there. |
| A young collection of 6,000 strategies took 15 to 48 ms, most of it in scanning dirty cards | A silent worker is waited for 25 µs a strategy, up to 100 ms. |
| Each step of any snapshot walked all accounts three times, 22% of a worker's lane while loading | Walks rest in proportion to the lane. It was 8% afterwards. |
| Filling the nursery zeroed it, and the lab surveyed the fleet 200 ms apart however long that took | It is left unset, and the lab waits three times as long as a survey took. |

A cache of each strategy's empty `SnapshotsHeld` aimed at a quarter of a log node's garbage. It was taken back, since a summary does not restore it. The run below still had it.

Before, the fleet was not ready after 60 and 80 s, in two runs on 12 cores. Afterwards the market opened after 36 s, in one. **The case still fails:** the cores were 85% busy, p99 was 378 ms, 364 of 24,310 intents expired, and emitters changed 30,810 times, 18,842 of them for a lapsed lease.
Loading left each worker's old generation nearly full, so each had a full collection of 406 to 489 ms after the open. Young ones took up to 145 ms amid the moves. The next steps are to grow the heap when loading ends, and to run it on 32 cores.

**Many symbols (F6)** needed no further change. With 200 strategies of 5,000 symbols no right moved, nothing expired and no log node had a full collection. The p99 was 55 ms against the case's 50, while the host withheld 384 s.
