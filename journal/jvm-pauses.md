# Pauses of the JVM, and the 1 ms limit on a snapshot's stall

## Problem

Snapshots of busy 2 GB strategies may stall no strategy for more than 1 ms. On a quiet machine `BigSnapshotsCheck` measured
5.7 ms. The snapshot code's own work on the strategies' thread was mostly under 0.9 ms, so the cause lay elsewhere.

## What it was

Samples of the longest step of replay, set beside the JVM's safepoint log, showed three things.

| Cause | Evidence | Cure |
|---|---|---|
| The first snapshot takes a branch of the write barrier that the compiler had left out | Steps of 1.9 to 4.5 ms on all four threads within 0.3 s of the start | Run the barrier once when a worker starts (`Rehearsal`). Those steps fell to 0.15 to 0.30 ms. |
| The once-a-second safepoint waits for the snapshot thread, which is inside a page fault | `Cleanup` safepoints of 4.5 and 6.7 ms, nearly all of it spent reaching the safepoint | Turn the periodic safepoint off |
| Young collections | One of 4 to 18 ms about every 20 s, with or without a snapshot | None yet |

## What failed

- **ZGC in the workers**, with a soft limit of 64 MB to keep memory flat. The limit was too low, so it collected all the time.
  Each cycle has three safepoints, and each could wait about 5 ms for the snapshot thread's page faults. Steps reached 10 ms,
  and at the reference load p50 went from 4.5 to 13.4 ms. A larger limit was not tried.
- **Forbidding the compiler's speculation** (`PerMethodTrapLimit=0`), to end every such recompilation at once. In one run each
  at the reference load, p99.9 fell from 138 to 72 ms, but p50 rose from 3.5 to 5.2 ms and workers used 15% more CPU.
  With cheaper deliveries it was [adopted later](warm-code.md).

## Also changed, with no measurement of its own

A log node's first collections took 8 to 17 ms while its cache of the log grew, so those chunks now skip the nursery. The
filter for a worker's ticks was 19% of a log node's profile, and now has no unpredictable branch.

## What is left

With both cures, two runs of the check gave longest stalls of 1.37 and 0.54 ms. I took that for nearly done. Five more runs,
after snapshots gained their marks of trust, all failed, at 2.1 to 12 ms ([docs/internals/testing.md](../testing/README.md#hazards)). A step
counts a collection only if one falls inside it, so the first two were probably lucky. The stalls of 1.4 to 2.2 ms come at
no particular point of a snapshot, and I did not find their cause or rule out the marks.

The garbage is about 160 bytes for each socket read and flush inside Netty, and control messages. Ticks make none. Ending
the collections means ending that, or making them rare with a large nursery, which would only hide them from a short test.

# Second round: a concurrent collector

This collector was [taken out again](compiler-load.md#the-concurrent-collector-lost). The other cures stay.

## The garbage cannot go

An allocation profile of a worker under `big-snapshots` (with 256 MB states) showed 350 kB/s. A third is `SSLEngineResult` and a promise for each TLS
read and flush, inside Netty and the JDK's interface. Another third is the pings of the exchange connection. A log node made 1.8 MB/s beside its cache.
Halving that would only make pauses rarer. And a young collection with almost no survivors still took 2 to 3 ms on a shared machine, and the first
ones 10 to 45 ms. So the pause had to become short.

## Collectors

The commit "Try ZGC and Shenandoah in the nodes, chosen by a variable" has all three. One run each on a quiet machine: four replicas of 2 GB
taking snapshots, with a cycle forced every 2 s so that there were pauses to see.

| | Median pause at the workers | Longest at a log node | Longest at a worker | A worker's memory, 4.3 GB of state | A delivery, best of 3 runs |
|---|---|---|---|---|---|
| Serial | | | | | 114 ns |
| Shenandoah | 0.24 to 0.26 ms | 0.68 ms | 10.3 ms, of which 10.1 to stop the threads | 5.18 GB | 114 ns |
| ZGC | 0.14 to 0.22 ms | 0.44 ms | 1.1 ms, of which 0.9 to stop them | 5.47 GB | 119 ns |

I had expected the load barriers to slow a delivery, but `DeliveryBenchmark` shows no difference at its best passes. Its medians were too noisy on
the shared machine (120 to 211 ns) to say more. ZGC's pauses are a little shorter, but on Java 17 it maps its heap three times, and every tool
counts all three. That would put the witness over its 1 GB. So nodes use Shenandoah, and ZGC only on Oracle's builds, which lack it.
A soft limit on the heap would collect without end once the live data passed it, which is how ZGC failed in the first round. So a cycle now follows a fixed
amount of garbage. The simulated exchange keeps its old collector, so that figures from before and after are measured by the same instrument.

## What was left was not the collector

- **Page faults.** The 10 ms were spent waiting for the snapshot thread, which was touching a fresh huge page from Java code. A thread in
  a native call is not waited for, so pages now come and go by `madvise`. That also covers loading a snapshot or a data set, and freeing one.
- **The unexplained stalls of the first round.** Trivial steps of the snapshot code on a lane's thread took 1.0 to 1.9 ms, again and again.
  That is about what hashing and writing one chunk takes, and those steps wake the snapshot thread. I concluded that Linux woke it on the waker's core and let
  it run, though I did not trace the scheduler. Threads for bulk work now run as `SCHED_BATCH`, which never preempts on waking, and yield every 128 KiB.
  `SCHED_IDLE` was rejected, since snapshots would starve on a full machine.
- **Memory.** Saved lines could grow to 1.125 times the state while the disk stalled. They now stop at a quarter plus 20 MiB, and the snapshot
  is taken again unpaced. After two such failures the limit gives way, with an alarm, because a strategy with no snapshots holds the log.

## Results

These figures come from the JVM's safepoint log.

`big-snapshots`, cut to 24 s with the snapshots starting at 12 s, ran three times each in turn on an idle machine, with new seeds: `08f20363` (Serial) against
`95cc493e`. Shenandoah was made to collect every 3 s, far more often than it would.

| | Serial | Shenandoah, and the changes above |
|---|---|---|
| Pauses over 1 ms, at log nodes and workers | 26 of 29 | 1 of 212 |
| Longest pause of each run | 3.8, 3.6, 3.9 ms | 0.94, 1.66, 0.76 ms |
| Longest step of replay in the 6 s before the snapshots | 6.1, 5.1, 5.9 ms | 1.6, 4.2, 4.6 ms |
| Longest step during them | 5.2, 5.3, 4.0 ms | 5.1, 6.4, 4.8 ms |
| Tick to order, p99 | 3.90, 4.02, 4.34 ms | 4.19, 3.98, 3.81 ms |
| Tick to order, p99.9 | 6.2, 6.7, 8.6 ms | 10.4, 8.3, 7.0 ms |
| A worker's peak, with 4,097 MiB of state | 4,747 to 4,777 MiB | 4,945 to 5,014 MiB |
| A log node's peak | 542 to 590 MiB | 978 to 1,014 MiB |
| The whole run's CPU | 605 to 731 s | 705 to 758 s |

So collections are nearly within the limit, at a price in memory, and tick to order is no better. **The limit on a step is still not shown.** Steps of 4 to 6 ms come with
and without a snapshot, when the JVM logs no such pause. The machine's virtual cores waited 1.1 to 3.6 s for their host in each run, which may be
the cause, but I did not prove it. The snapshot code's own longest stall was 0.5 ms in one run, against 1.2 to 3.8 ms before. In the other two runs a
stall of 4.0 and 7.4 ms from before the snapshots hides it, since that figure is a maximum since the start.

While a data set of 1.5 GB was uploaded, on a quiet machine at 100,000 ticks/s, the four nodes had 53 pauses, the longest 0.55 ms. The other
strategies' p99 in stretches of 4 s was 3.6 to 4.7 ms, against 3.6 to 3.9 ms before the upload began. That run ended before the workers fetched the data.
A longer one on a crowded machine covered their allocation of it and the start of the fetch: their longest pause was 0.40 ms.
