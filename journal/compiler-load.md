# The compiler took the cores that orders needed

## Problem

On 32 hardware threads of a slower processor, the reference load's p99 had gone from 6 to 19 ms in `451312d` to 6 to 291 ms, with hundreds of emitters moved.
`uneven.toml` let intents expire even on the faster machine. I had blamed the replay pool, without a profile.

Processor time by thread name showed the cause in one run. The compiler threads of the eleven nodes used 5 to 11 of the 14 shared cores,
from the start until the **end** of a 10 s peak. The collector's threads used about one more. So standbys, syncs and the witness waited for cores, and much
of the hot code still ran in the slow, profiling tier.

## What was being compiled

`-XX:+LogCompilation` on a quarter of the load showed 2,500 optimising compilations in a worker. Most of the longest were of code that no order waits for:
class loading, ASM, the determinism check, key derivation and elliptic curves. The options that [warm the hot code](warm-code.md) caused that. They compile at a quarter of the
usual counts, never drop a queued method, and leave no branch out, so that everything cold is inlined too.

| Options, at a quarter of the load on a crowded machine, one run each | Compiler CPU seconds, two workers | Two log nodes |
|---|---|---|
| As they were | 95 | 81 |
| Branches may be left out again | 109 | 96 |
| Less inlining, and start-up code left to the quick compiler | 29 | 27 |

Leaving branches out saved nothing, since the open then compiles everything again. Start-up packages now have a node limit of 1, so the optimising compiler gives up on them at once.
A directives file would say that more plainly, but a node's command line must stand alone in a service file.

| Inlining limits, with the serial collector, one run each | Workers | Log nodes |
|---|---|---|
| Depth 6, compiled size 1,000, hot size 150 | 29 | 21 |
| Depth 10 | 31 | 20 |
| **Depth 15, the default** | 31 | 21 |
| Depth 15, sizes 600 and 100 | 22 | 15 |

I first limited the depth, and was wrong: the sizes do the saving, and a shallow depth can leave a bounds check as a call inside a loop over ticks. The smallest sizes
had the worst p99 of the four by three times, so they were not taken. `DeliveryBenchmark` could not tell the limits from the defaults (best passes of 99 to 122 ns).

## The concurrent collector lost

[Shenandoah](jvm-pauses.md) had been chosen for its pauses, at a light load. At the peak its threads took a core, just when none was free.
Both with the compiler's new options, on the slower machine, 8 s of calm and 10 s of the peak, in turn:

| | Shenandoah | Serial |
|---|---|---|
| p99, ms | never sent, never sent, 17.5 | 14.9, 6.4, 7.7 |
| Intents expired | 3,490, 1,252, 0 | 0, 0, 0 |
| CPU seconds that the host withheld | 189, 130, 7 | 65, 1, 0 |

The host was kinder to Serial in each pair, so the third is the only fair one. Both still had the garbage described below, which cost Shenandoah more, and they were not compared again without it.
Serial stays, and with it pauses of 2 to 9 ms, so the aim of 1 ms is given up for the sake of p99.

A log node paused every 2.5 s, and for 7 ms at the open. Its cache's chunks were meant to skip the nursery, but an object that fits a thread's allocation buffer never does. Those buffers
are now 64 KB, and the nursery is 128 MB, which gave one pause in a 12 s peak. A worker with 64 MB paused for up to 120 ms while it loaded strategies, so it keeps 16.

## Three costs that a profile found

- **A lookup in the hot path.** Each batch of turns asked `ManagementFactory` for the threads' bean, which runs several streams. That was nearly all of a worker's garbage.
- **Passes over all strategies.** Comparing twins and judging grants ran every 4 ms on the lane's thread. With 2,000 strategies a lane they were almost half of its work. They now run in slices of 32, and a large lane's pass is drawn out.
- **Two divisions for each packed value.** A late feed makes the leader pack ticks, just when it is busiest. It now multiplies by an inverse. The format is the same. This was not timed by itself.

## Standbys' threads give way

With the compiler tamed, the pool's threads for standbys run at nice 10. `uneven.toml`, 8 s of the peak, one run each on the faster machine:

| | p99, ms | Emitters moved |
|---|---|---|
| Ordinary priority | 46.9 | 96 |
| **Nice 10** | 9.5 | 0 |

That replaced the back-off by which a lane worked alone after its threads had stalled. Before the compiler was tamed, the same change made no difference that three pairs of runs could show.

## What is left

`headroom.toml` does not hold on one machine. At 4,000,000 ticks a second the simulated exchange's thread and the workers' lanes are both full, every order is late within 2 s, and 271,588
intents expired in the one run that was played to its end. `451312d` lost all its standbys in the same cut on the same day, but kept most of its emitters, so this is worse than it was.
The strategies' order paths are still compiled in the first seconds of the peak, because the warm-up sends too few orders.
