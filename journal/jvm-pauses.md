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
after snapshots gained their marks of trust, all failed, at 2.1 to 12 ms ([docs/internals/testing.md](../docs/internals/testing.md#hazards)). A step
counts a collection only if one falls inside it, so the first two were probably lucky. The stalls of 1.4 to 2.2 ms come at
no particular point of a snapshot, and I did not find their cause or rule out the marks.

The garbage is about 160 bytes for each socket read and flush inside Netty, and control messages. Ticks make none. Ending
the collections means ending that, or making them rare with a large nursery, which would only hide them from a short test.
