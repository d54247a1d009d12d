# The layers of a delivery

**Problem.** A delivery cost an emitter 300 ns, against a roofline of 27 to 42: 16 for the strategy's code, and one overlapped fetch from main memory. The aim was 120 ns. **It is missed.**
One thread alone takes about 110 ns in its best passes, and 119 to 258 at the median on a busy machine. But a whole cluster's workers gained only about an eighth.

## One thread

A throwaway benchmark drove the worker's real `Replay` with one lane of the reference mix: 50 strategies of 8 MB, frames of 300 µs, no sockets and no orders. The machine, an AMD EPYC of family 26, was busy with other work,
so only figures in one row compare. Each is the median of 24 passes of one JVM.

| Change | Before, ns | After |
|---|---|---|
| **A line holds seven words and their sum,** and a write does not check the word that was just read | 194, 232 | 131, 156 |
| **A run of hints shares one transaction,** and the handling of orders leaves a tick's compiled path | 174 | 121 |
| A call-free loop counts its steps in a local variable, with 1,000 rounds of work | 1,584 | 1,506 |

In the second row the best passes were 107 and 101, so its gain may be far smaller. The third is within the noise, and was not kept: a profile had blamed `Meter.step` for two thirds of that loop, wrongly.

The sums now take a seventh more memory, where they took an eighth, and a snapshot gathers words where it copied a range. Files and hashes are the same. A checkpoint saves only the prices that changed; that was not timed by itself.

**Clock entries.** Every replica took 200 turns a second to learn the time. One whose turn brought no tick now rests: the router compares one number for it, and it is brought to the last entry when anything reaches or reads it.
4,000 quiet strategies took 14% of a thread, against 43%, in one pair. A busy replica does not rest, so that its delay is still measured behind its ticks. Renewals and checkpoints still visit every strategy, and a checkpoint of those 4,000 took 12 to 27 ms.

| Not built | Why |
|---|---|
| Check a line once a turn | A flip between the check and the use would pass. |
| Check the lines used at the end of the turn | As strong, since a write keeps a wrong sum wrong. But all checking is now about a tenth, and a table of lines costs much of that. |
| Deal a busy symbol by reference | Copying entries is 3% of an emitter's work, and a merge would take its place. |

## The whole cluster

`open.toml` cut to 6 s of calm and 12 s of the peak, three runs of each in turn with new seeds, on 32 threads of family 25. The later commit has other changes too. Every run passed the checker, and nothing expired.

| | `b157492a` | `4d24067b` |
|---|---|---|
| CPU seconds withheld by the host | 2.7, 25.6, 0.3 | 49.2, 31.6, 2.4 |
| Workers' busy cores, lanes and pools | 15.3, 16.4, 13.5 | 12.9, 14.2, 11.7 |
| Replay's mean in the slowest 1%, ms | 11.9, 65.3, 3.5 | 43.5, 5.3, 1.6 |
| p50, ms | 4.0, 6.1, 3.3 | 10.0, 8.4, 3.5 |
| p99, ms | 13.4, 30.4, 7.3 | 59.0, 24.1, 7.0 |
| Emitters moved | 0, 158, 0 | 95, 2, 0 |

Only the last pair was undisturbed. In it a delivery cost one emitter about 400 and 345 ns, sockets included. Replay took 2.8% and 1.5% of the orders past 5 ms. No gain in p99 is shown.

On family 26, two profiles of the cluster an hour apart show no gain at all: replay took 42% of an emitter's thread before, and 47% after. They were not taken in turn.
The wait for hinted words rose from 32 to 48 ns a delivery, with half as many fetches. So the guess that layers limit a delivery, and not memory, holds for one thread but perhaps not for sixteen on one machine.
Address translation and the shared cache are the suspects. Next, run sixteen copies of the one-thread benchmark at once.

Only about half of that benchmark's state had huge pages, probably because the C library stops asking for them once it has freed a block of that size. Asking with `madvise` made it nearly nine tenths.
In three pairs the medians were 174, 250 and 177 ns with that, and 168, 258 and 167 without, so it was not kept. It was not tried in a cluster. Aligning the blocks too took 1 MB more for each.

## The cold open

One run of a cold, uneven open on family 26, with 30 million deliveries a second at each site, had a p99 of 34 ms, and 217 ms in its first second. Nothing expired, 87 emitters moved, and emitting lanes were about 80% busy.
That is far from twice the floor. The first cure below was in that run. The others came after it, and **none has been timed**.

| Found | Cure |
|---|---|
| By reading: other threads were called only when one poll offered 0.5 ms of work, but in a burst most work waits from earlier polls | All work on offer counts, from 0.4 ms for emitters, and later from 4 ms for standbys |
| Every worker collected within 0.3 s of the open, and pauses then lasted up to 79 ms. Full backlogs take 10 MB of a nursery of 16. | Their blocks are made when strategies are loaded |
| The first race on a queue of the pool discarded the scheduler's compiled code | That branch's class is resolved at the start |

Each worker still compiles about 80 methods in the first second, many on the way of a fill or an order. Wrong guesses of a value's class discard more, which `-XX:-UseTypeSpeculation` would prevent.

**Placing by cost.** Load was that of the moment, so a rebalance before the open saw none. Each replica's busiest seconds are now logged at the close. Keeping that in the worker would have lost it in the very moves that it causes.
It does not help on a first day, or when other symbols become the busy ones.
