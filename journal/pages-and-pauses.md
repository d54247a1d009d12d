# Pages, instructions and pauses of a worker

**Problem.** Workers' lanes kept 11 cores busy at the reference load, and on full cores a collection stopped a worker for up to 231 ms. The lanes now take about 9 cores. **The long pauses have a known cause, and no cure.** [A later change](crowded-cores.md) made them rare.

Cluster runs were on two virtual machines of 32 AMD EPYC threads (family 25), A and B. They had 6 or 8 s of calm and 10 s of the peak, with states of 2 GB cut to 256 MB. No comparison has three runs.
The result then had [three in turn with Aeron](../docs/performance.md#the-opening-minute) on a third machine, for a ratio of 0.98 at p99. Release 0.2.0 had 1.70, on family 26: 8.3, 9.9 and 8.1 ms against 4.0, 4.4 and 4.3.

## A delivery

The commit "Time two lanes of the reference mix, as an experiment" drives the real replay with orders and no sockets. Every variant whose hashes were compared there had the same.
These figures are from a busy machine of family 26, with all variants at once: ns for each delivery, as each JVM's median pass / its fifth percentile.

| Each adds to the one above | Sharing one core, two tries | Not pinned, three tries |
|---|---|---|
| Before | 216/171, 199/170 | 227/157, 112/107, 186/127 |
| **Fewer instructions** | 168/149, 174/155 | 172/109, 112/104, 182/118 |
| **States side by side in huge pages** | 130/104, 149/127 | 166/158, 101/98, 120/106 |
| **One reading of processor time for a row of batches** | | 165/103, 97/95, 126/102 |
| **`UseCondCardMark`** | | 184/98, 105/97, 123/98 |

- **Instructions.** The compiled code showed about 115 for a read of state and 130 for a write. Words are now reached by number, a line's sum reads each upper half and shifts nothing, and noting a price only writes its row.
- **Pages.** [Two](layers-of-a-delivery.md) [earlier](cores-of-a-cluster.md) tries dismissed them, wrongly. The C library gave huge pages to 45% of the process's memory, and can give none to a state below 2 MB. With none at all a delivery took 144/122 against 129/105.
  A fixed `mmap_threshold` gave 81% and 118/102, in one try. The worker now maps the room itself, which serves small states too.
- **Card marks** show nothing here. They were kept because `Backlog.addBlock`, which mostly stores references, took 6% of a worker on A. The cluster's pair below has two other changes in it.
- **No gain:** forbidding the inlining of cold methods and of `onTick` (168/148 and 181/153, against the second row; the third row's first cell had that too). Neither the usual inlining (142/116, 166/127) nor the usual trap limits beside it (222/138, 169/132) beat the third row.

On family 25 what is left is mostly instructions: one checked read takes about 19 ns there. I see no way to 120 ns for a delivery with every check on.

## The reference load

| Machine A, two seeds | `dcb4c61e` | `edeeed03` | With instructions and pages |
|---|---|---|---|
| CPU seconds withheld | 4.1, 0.2 | 2.0, 0.5 | 0.4, 0.2 |
| Workers' lanes, cores | 11.9, 9.8 | 11.8, 10.9 | 9.2, 9.2 |
| All busy cores | 17.2, 14.2 | 17.0, 15.5 | 13.6, 13.8 |
| `to_leader` at the median, µs | 854, 782 | 938, 863 | 880, 879 |
| p50, ms | 3.61, 3.13 | 3.62, 3.32 | 3.27, 3.27 |
| p99 | 8.7, 5.2 | 7.4, 5.6 | 4.8, 5.6 (profiled) |
| Orders over 5 ms | 8.5%, 1.2% | 6.1%, 1.5% | 0.8%, 1.4% |
| Emitters moved | 0, 0 | 2, 0 | 1, 24 |

**The partitioned feed had cost 0.08 ms.** A round reads the sockets, then hears that a sync has ended, which closes the batch, and then polls. A leader took ticks from the ring only in its poll, so those of that round missed the batch.
The tap's own lane now takes each as it comes. Other leaders of the node still wait for their poll.

| Machine B, one pair, both without nice 10 | Without | With that cure, card marks and more warming |
|---|---|---|
| CPU seconds withheld | 0.2 | 0.5 |
| `to_leader` at the median, µs | 898 | 802 |
| Workers' lanes; their other threads, with the compilers; all | 9.5; 0.9; 14.2 | 8.7; 0.4; 12.8 |
| p50 / p99 / p99.9, ms | 3.34 / 5.07 / 8.7 | 3.18 / 4.62 / 9.4 |
| First second's p99 | 7.8 | 8.6 |
| Orders over 5 ms | 1.07% | 0.76% |
| Emitters moved | 5 | 23 |

**Warming.** On a busy machine, the compiler's log showed a strategy's order path still interpreted at a cold open. A class now gets further rounds at its 6th, 9th and 12th strategy in a lane, which adds up to 0.9 s to loading. The first second did not gain by it.

**Garbage.** The watch for hidden state made 46% of a worker's 2.7 MB/s. Without its streams and maps, the eight workers collected 14 and 16 times in 10 s. The pauses are no shorter.

## The long pauses

In a profile of a quarter of `headroom.toml`, overloaded, a worker made 39 MB/s. Three fifths of that were the notes on expired intents, so most of that garbage follows from the overload. The watch and the status made a quarter.
A young collection took 6 to 8 ms with almost no survivors. Three quarters of it went into dirty cards, since each turn stores references in old objects.

Pauses of 100 ms are waits for a core. The JVM's safepoint log showed no full collection. Without nice 10 for the standbys' pool, the wait for all threads to stop is far shorter.
The commit "Have standbys' threads give way between jobs, not by priority" tried that. One run each:

| | Withheld, s | Longest wait to stop; longest collection, ms | p50 / p99, ms | Expired | Moved |
|---|---|---|---|---|---|
| Cold open, A, `edeeed03` | 0.3 | 132 together | 5.8 / 42 | 0 | 6 |
| A, instructions and pages | 0.2 | 102 together | 4.9 / 134 | 0 | 181 |
| B, nice 10 | 8.1 | 137; 36 | 7.8 / 142 | 0 | 23 |
| B, giving way | 14.4 | 25; 80 | 13.6 / 279 | 48 | 18 |
| `uneven.toml`, A, instructions and pages | 0.6 | 60 together | 3.8 / 12.7 | 0 | 84 |
| B, nice 10 | 4.9 | 53; 28 | 5.7 / 30 | 0 | 85 |
| B, giving way | 2.8 | 0; 5 | 3.5 / 7.3 | 0 | 28 |
| `headroom.toml`, A, instructions and pages | 0.6 | 183 together | 26 / 229 | 137 | 1,073 |
| B, giving way | 0.5 | 59; 103 | 34 / 486 | 2,529 | 0 |

The runs on A with the changes had a profiler in one worker for 4 s. Giving way won where there was room. On full cores the collector's thread, the exchange and the witness wait in its place, and intents expired. So it was taken out again.
The cold open keeps 22 cores busy beside the lab's, and fills the 14 that the lab leaves shared.

**Not tried:** keep nice 10, but let those threads take no job while the nursery is nearly full. And store no references in a turn, which should shorten the collection itself.
