# The strategy is the unit that is scheduled

## Problem

A lane's strategies shared one thread, and only one with callbacks over 50 µs was [set aside](slow-strategies.md). A strategy of 1 µs a tick on a busy symbol
stayed, and held up its neighbours. In a shortened `uneven.toml` on `451312d`, 1,461 of 24,341 intents expired with no fault.

## Who sorts the ticks

| Option | Verdict |
|---|---|
| Each thread scans the whole stream for its own group | Not built. Moving a replica means building two subscriber tables, costs must be sampled, and the slowest group holds the shared buffer. |
| A stream from the log node for each thread | Not built. That is what sidings did, and each is another pass on the thread that orders wait for. |
| The lane's thread copies each tick into a backlog for each subscriber | Built. A replica can then run anywhere at any time, its cost is timed exactly, and its lag is its own. |

A backlog is a chain of blocks that changes hands whole, so no two threads ever share one. All decisions stay on the lane's thread, and a turn is a
job. So the simulator covers the interleavings with a pool of two to four fake threads, made-up costs that drift, and slow replicas that really take time.

Backlogs share a budget for each stream. A replica that fills it while another is idle moves to a stream of its own, with its backlog. Loading,
changing and overload are now this one mechanism.

## Two schedulers

Both are in the commit "Replay each strategy on any core, by stealing or by owned groups".

- **Owned groups.** Each replica has a thread, and every 20 ms replicas move off any thread that is over 30% busy.
- **Stealing.** Turns are offered in batches of 30 µs. The lane's thread takes them back itself unless a woken thread comes first. Long turns go to the pool.

One run each of `uneven.toml` cut to 4 s of calm and 8 s of the peak, on a 32-core virtual machine whose host withheld 30 to 150 CPU seconds a run.
A sync took 1.2 to 2.8 ms at the median there, so compare the rows with each other only, and loosely.

| | p50, ms | p99, ms | Replay stage p99, ms | Workers' cores, 8 of them spinning | Deliveries a second on 8 cores |
|---|---|---|---|---|---|
| One thread a lane | 7.0 | never sent | 13 | 17.8 | |
| Owned groups | 5.5 | never sent | 26 | 19.0 | 21.8 million |
| Stealing | 9.6 | 71 | 42 | 15.1 | 23.8 million |

Stealing stays. It was the only one to send every order, it used the least CPU, and it is shorter. An owned replica waits for its thread even
when that is off its core and the lane's thread is idle. The replay stage counts only orders that were sent, which flatters the other two.

## What went wrong on the way

- **The first version made the even load far worse:** p99 481 ms against 63 on that machine, at 18.7 cores against 13.7. The next three items were its faults.
- **Setting apart fed on itself.** Any replica with 10 ms queued, or some for 100 ms, got its own stream. A lane that was behind as a whole did that 705
  times in one run, each a new subscription. Now it takes 40 ms, which a whole budget of cheap entries does not reach.
- **I guessed 5 ns for a trip through the backlog.** With bounds-checked buffers, dealing and reading took about a third of the profile's samples. With plain
  `long[]` blocks a delivery costs 102 ns of processor time in small batches and 125 ns far behind, against 97 ns for direct delivery (one run each).
- **Handing over is dear.** Sharing out from 100 µs of work gave the even load a replay stage of 319 µs at the median, against 144 on `451312d`. It now takes 500 µs.
- **The clock is not the cost.** Where threads outnumber cores, steps of 30 to 80 ms were waits for a core. They made cheap strategies look costly, which
  sent them to the crowded pool. A long step is now checked against the thread's processor time, and stalls in the pool raise the threshold for using it.
- **A turn was tied to the agent's pace.** A scripted worker whose rounds took 30 ms never caught up, since each round gave a replica 1 ms or one intent. A
  turn in the pool now lasts as long as the agent took to collect the last.

- **Threads do not make cores.** On a machine whose shared cores were already full, one run each: the even load let 1,789 intents expire before this work
  and none after it, at 17.1 and 18.3 cores. But `uneven.toml` went from 2,824 expired to 20,929. Standbys were seconds behind, eight workers each had 13 pool threads for
  the same 14 cores, and a sync took 16 ms. A lane whose pool threads stall for over 4 ms now works alone, for 0.5 s as an emitter and 4 s as a standby. That run was not repeated afterwards.
  A quarter of the mix on six crowded cores, one run each, was worse with the back-off: p99 168 ms against 78, and 9 intents expired. It stays because it bounds the worst case.

## From one core to eight

`ScalingBenchmark` feeds two lanes of 50 example strategies, 8 MB each, from streams that never run dry. It has the real replay and threads, and no sockets or
orders. Three runs on a machine with a load average of 21 to 26, in million deliveries a second:

| Cores | Runs | Median |
|---|---|---|
| 1 | 13.0, 13.1, 16.4 | 13.1 |
| 8 | 77.9, 62.4, 88.9 | 77.9 |

That is 5.9 times, and 4.8 in the worst pair, from before lanes backed off. The first version gave 4.9 times on the slower machine above.

## A strategy that needs more than a core

One lab run with `worker_cores = 4`: twelve quick strategies, and one that needed 4.3 cores. It fell over 9 s behind, on a stream of its own. The others' lag stayed
at 3 to 6 ms, and `StrategyOverloaded` named it at both desks. Their p99 was not compared with a run without it.

## On a quiet machine

One run each on `e629d970`, before lanes backed off, on 32 quiet cores. The even load, cut to 30 s of the peak, had a p99 of 3.25 ms against 3.47 on `451312d`, for 19% more
CPU time. `uneven.toml`, cut to 20 s, still let 578 intents expire and moved 440 emitters. Its heavy strategies were measured at 3 to 10 cores each in the first 10 s.

The lab's `slow` fault slowed only the lane's thread, so turns in the pool escaped it, and the hazard with a lagging standby no longer had one. A slow node now leaves all
turns to that thread. A worker's reported lag had also left out every replica that read the log apart; it now leaves out only the overloaded and the new.

## What is left

- Each stream apart is a pass over the log on the log node's lane thread, and a lane has at most ten streams.
- The first long callback of a strategy that was quick still runs on the lane's thread.

## Sharing out too early on a machine with little to spare

On 32 hardware threads of a slower processor, the even load's p99 was 291, 273 and 6.4 ms, against 18.9, 5.6 and 5.8 on `451312d`. My guess was that after any
stall every lane has a backlog at once, recruits threads, and takes the cores that syncs need. I did not confirm that with a profile.

Short turns were shared out from 0.5 ms of work for emitters and 1 ms for standbys. Against 3 ms and 30 ms, with 8 s of calm and 12 s of the peak, in turn:

| | 0.5 and 1 ms | 3 and 30 ms |
|---|---|---|
| p99, ms | never sent, never sent, 110 | 16, 129, 81 |
| Intents expired | 1,384, 18,777, 0 | 0, 0, 0 |
| Emitters moved | 176, 300, 190 | 0, 176, 78 |
| CPU seconds that the host withheld | 37, 89, 17 | 31, 29, 6 |

The later thresholds won each pair. The host was kinder to them in each pair too, so the evidence is weak, and they do not end the collapse.
They were taken out again: with them `h6PowerFailsAtEachStepOfTheEmittersSnapshots` saw no orders after the cluster mended, with one seed, and I have not found why.
They are in the commit "Share turns out only under a large backlog". One of these runs also reached term 102: under noise, lanes change leaders far too often.

My guess was wrong. [The compiler and the collector](compiler-load.md) had taken those cores, and the moves were a symptom. The back-off is gone too.

## Catching up one intent at a time

An emitter's turn ends at each intent, so that the intent can be sent at once. A holder that was still catching up did the same, though it could send nothing yet.
In a scripted run whose worker took 30 ms a round, that made one strategy's takeover 0.9 s later than its neighbours'. A turn now ends at an intent only once the emitter is live.

## Counting all the work on offer

A lane calls for help by the work that it has just offered. A saturated lane with 500 cheap strategies offers one batch a round, so it seldom does. I tried counting all batches still on offer.
It did not save `headroom.toml`. In turn on the slower machine, with 8 s of the peak:

| p99, ms | The newest work | All work on offer |
|---|---|---|
| `uneven.toml` | 39, 63, 18 | 22, 84, 23 |
| Three random mixes | 189, 59, 6.8 | 62, 83, 5.5 |
| CPU seconds that the host withheld | 41, 10, 1 | 10, 20, 2 |

Whichever side the host treated better won, in five pairs of six, so it was not kept. It deserves another trial on workers with cores of their own.
In one of these runs of the kept design, a mix let one intent expire beside a healthy way, which breaks P9. Its evidence was not kept.
