# Snapshots without a pause

## The problem

A strategy with 2 GiB of state writes to it at random 200,000 times a second. At 100 MiB/s its snapshot takes 20 s. In
that time its thread may not stop for 1 ms, and the worker must stay within 1.25 times its state plus 1 GB.

The plan was copy-on-write by page. Arithmetic spoke against it: 200,000 writes a second, each to a fresh page, copy
800 MB/s while the disk drains 100.

## What to save before a write

`SnapshotBenchmark DIR 2048 200000 1`, with `FrozenView.LINE_BYTES` changed, and no hurrying:

| Unit saved | Peak extra memory | Worst case, by arithmetic |
|---|---|---|
| 4 KiB page | 1,813 MiB | 1.002 times the state |
| 64-byte line | 144 to 155 MiB | 1.125 times |
| 8-byte word | 76 MiB | 2 times |

Pages copy nearly the whole state. Words are smallest here, but a strategy that sweeps its memory would triple its
footprint. Lines won; the write has to fetch that cache line anyway.

The saved lines go into one block with room for all of them, of which only the used part is resident. So there is no pool
to run out, and no case in which the writer stalls or the snapshot restarts. The background thread touches 4 MiB ahead of
the writer to take the page faults, and frees the block.

Past a budget the snapshot drops its pace. The first budget, 1/16 of the state, was too tight: the load above passed it,
and the snapshot ended in 16.5 s with a burst at full speed on the disk that the log shares. So was 1/8, once two
lanes shared the pace. It is now 1/4.

## Finding the changed pages

Dirty bits would add work to every write, and be lost at a restart. But a snapshot must hash the whole view anyway, to
prove that memory matches its running hash. So each slot keeps one hash a page (0.2% of the state), and a page is written
if its hash differs. Between snapshots the barrier is one null check. A restore rebuilds the table as it verifies, so the
first snapshot after a restart is incremental too. Dirty bits were not built or measured.

The price: every snapshot reads all of memory, and rot in a page that never changes would stay on disk for good. So a slot
is read back after every 8 snapshots.

## Where the stalls came from

I expected page faults and class loading. A trace of every stretch over 0.15 ms showed another cause: nearly all were in
the poll that submits the next job, and lasted about as long as hashing one chunk. That fits the kernel running the woken
thread on the waker's core. The background thread now yields before each job.

Two runs side by side, each with 16 snapshots of 512 MiB, at a load average of about 13:

| | Stalls over 0.4 ms | Longest |
|---|---|---|
| No yield | 17 | 1.52 ms |
| Yield | 5 | 0.82 ms |

Chunks of 256 KiB, tried over 8 snapshots, gave 15 such stalls, the longest 0.99 ms: shorter but no rarer, so they were
dropped. On an overloaded machine the gap by the clock still reached 8.6 ms. In the thread's own CPU time it
stayed under 0.83 ms in ten snapshots of 2 GiB, and reached 1.9 ms in one, for a reason not found.
The 1 ms goal has not been shown by the clock on a quiet machine with the final code.

## The cost of a write

`MemoryBenchmark`, against a bare `Unsafe` read and write of the same random words:

| Memory | Bare | With bounds, undo and hash |
|---|---|---|
| 1 MiB | 1.8 ns | 7 ns |
| 8 MiB | 17 ns | 45 to 82 ns |
| 2 GiB | 30 ns | 91 to 121 ns |

The work itself is 5 ns. The rest is probably the same one cache miss, which a longer loop overlaps less. Without huge
pages 2 GiB takes 267 ns.

A cheaper hash, the word times an odd key, was rejected on paper: a word with only its top bit set would hash the same at
every offset.

## Small memories are arrays

The simulator abandons memories by the hundred thousand. A `Cleaner` frees native memory only after a collection, which
native memory does nothing to bring about. Memories of up to 640 KiB are therefore `long[]`, whose weight the collector feels.

## Do the tests bite?

Each of these removals made a test fail: the sync after blanking a header, the sync before writing one, the directory's
sync, the sync of a slot found after a crash, and the patching of saved lines.
