# Signals

**Problem.** A research process could push targets only as parameters. In a user's trial each push took 33 to 100 ms and needed the operator's role, `rollback` bought an old target again, and `apply` sold the book.

## The key against repeats

Only the last of these was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| A command with an ID | A lane takes one command at a time, so publishers would keep operators waiting. It remembers 1,024 IDs: under 3 s at 400 batches a second. |
| A random key for each batch, kept for a while | Memory grows with the rate, and a retry after the window counts twice. |
| A mark for each source, with all below it called repeats | A publisher that starts again from 1 is told that its new signals are logged, and they are not. |
| **The last sequence of each source, with a digest** | Chosen. Only an exact copy of the last batch is confirmed again. Anything older, or different, is refused. The price is one batch under way for each source. |

The leader checks, so replicas keep no keys. A batch names one strategy, since only one lane can commit it whole.
Each signal is an entry of its own, so an order's ID names it. An order's two bits for the kind of cause were used up, so `signal` takes a third from the top of the symbol's word.

## Strategies that cannot hear

A strategy that waits for its first prices hears no other event. It gets signals all the same, or a target sent right after `deploy` would be lost.
A fault is known only to replicas.

| Option | Result |
|---|---|
| The desk passes on the fault that it last saw, and the leader refuses | Built first, and wrong. Signals between the fault and the desk's next look, about a second's worth, were confirmed and never heard. So were one on which the code threw, and those just behind a retirement. |
| Keep missed signals, as reports are kept | Not built. A second at 10,000 signals needs about 1 MB in every replica, any bound still loses some, and targets that are hours old would trade at `resume`. |
| **Confirm only on a replica's word** | Chosen. Each replica keeps its last 64 runs of missed numbers, in 1 KB of hashed memory. The desk asks the emitter's worker after the commit. Publishers wait for one more round trip and for a strategy that lags; the signal's own way is as long as before. |

## Figures

The script is `testing/signal-load/go.sh` in the commit "Add a script that times signals". Four threads of the Python example publish to one strategy on a fixed schedule, with all eight processes on one machine.
Times count from when a batch was due. On a shared 32-core machine, with a load average of 22 to 41 from other work, until the confirmation:

| Signals a second | In a batch | p50, ms | p99, ms |
|---|---|---|---|
| 10,000, from a cold start | 25 | 5.3 | 331 |
| 10,000 | 25 | 4.4 | 40 |
| 10,000 | 25 | 4.0 | 6.7 |
| 10,000 | 25 | 66.7 | 843 |
| 100,000 | 500 | 9.4 | 34 |

The strategy counted exactly the 680,000 that were sent, and `replay` gave all 162 logged hashes. The cause of the bad fourth run was not found.

A second cluster, with a load average near 12, also timed the order that a signal causes until the exchange accepted it. These runs followed each other, and the count was exact again:

| Signals a second | Confirmed, p50 and p99, ms | At the exchange, p50 and p99, ms |
|---|---|---|
| 10,000, the first 8 s | 7.8, 333 | 4.3, 330 |
| 10,000, the next 10 s | 6.3, 99 | 3.2, 99 |
| 10,000, the next 10 s | 4.2, 18.5 | 1.9, 10.8 |
| 10,000, the next 10 s | 4.7, 9.0 | 2.1, 6.3 |
| 100,000, for 3 s | 8.6, 13.5 | 6.6, 12.9 |

So the goal of 10 ms is met at the median in seven runs of eight, but at p99 in only two. Cold code is the likely cause in the first 20 s, as nothing warms this path; it was not profiled.
No run had a quiet machine, or more than 500 ticks a second.

With the answer from a replica, and a load average near 50, four runs of 8 s followed each other at 10,000 a second:

| | Heard and confirmed, p50 and p99, ms | At the exchange, p50 and p99, ms |
|---|---|---|
| From a cold start | 738, 1,284 | 737, 1,283 |
| Second | 4.4, 53 | 3.0, 52 |
| Third | 4.1, 13.7 | 2.8, 13.7 |
| Fourth | 3.6, 10.5 | 2.5, 8.3 |

The same four, once, with the machine to themselves and 4.9 s withheld by the host:

| | Heard and confirmed | At the exchange |
|---|---|---|
| From a cold start | 3.3, 195 | 2.0, 193 |
| Second | 3.2, 5.9 | 1.9, 4.6 |
| Third | 2.7, 5.3 | 1.6, 3.8 |
| Fourth | 3.0, 5.8 | 1.8, 4.4 |

A further cold start on the busy machine gave 3.6 and 349. There the desk used 14.4, 11.2, 8.0 and 5.3 s of CPU in the four runs, and its profile has no peak: Jetty, JSON and the list of users each take 10 to 25%. So cold code is the cause. Warming the desk at its start was not tried.
A desk also wrote each batch to its record of actions, by mistake; these runs are without that.

**Tests.** `SignalsTest` (real processes and a browser), `SignalScriptsTest` with a planted repeat and loss, one simulated seed in three, `SignalSourcesTest`, `SignalTest`, `SignalFileTest` and `BacktestSignalsTest`.
