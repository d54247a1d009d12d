# One batch for each sync, cheaper passes over ticks, and packing on another thread

## Problem

A leader's thread was 71 to 82% busy at the reference load, so a burst of three times could only queue. A profile of 8 s of the peak divided that time as follows.

| Part | Share |
|---|---|
| Sending, with TLS: to the other members and the exchange; to workers | 18%; 14% |
| Receiving, with TLS | 11% |
| Packing, because something was late | 14% |
| Sorting ticks for workers | 9% |
| Filtering, the recent feed and naming | 5% |
| Waking the writer | 3% |
| Sweeps over strategies, with the status | 4% |

Each 100 µs of the feed became a batch, with a frame of its own, though a sync takes 300 µs. The two sites' syncs were out of step, so the follower had often synced a batch and still waited for the leader's word.
The roofline for the ticks themselves is about 20 ns each, half of which is the cipher.

## One batch for each sync

The leader keeps its batch open while its disk is busy, for at most 1 ms, and appends it in the call that ends the sync. The news of the last sync and the next batch then share a packet.
A hold of 0.5 ms was not tried: it is shorter than some sound disks' syncs, which would put batches out of step again. A leader with no room holds nothing, since it may be about to hand over.

## The passes

The leader used to find the names of its ticks by comparing each with the recent feed. The filter now notes one bit for each as it goes. The sorter looped over each tick's takers, which the processor could not predict.
It now notes a byte for each tick, and turns 64 of those into one word for each taker. So a shared reader serves 8 workers, not 64. The bytes on the wire and on disk are the same.

Each pass alone, in ns for a tick of the feed. These are ranges of three runs in turn on a busy machine, with runs of 200 ticks, 8,000 symbols by Zipf's law, and 74% of the ticks kept.

| Pass | Before | After |
|---|---|---|
| Filter | 5.7 to 7.1 | 4.1 to 6.5 |
| Recent feed (not changed, so it shows the noise) | 4.3 to 5.3 | 3.0 to 5.0 |
| Name | 8.1 to 9.7 | 0.7 to 1.1 |
| Rebuild from names | 6.4 to 7.9 | 2.4 to 3.7 |
| Sort for 4 workers | 17.5 to 21.4 | 4.1 to 6.6 |
| Sort for 64 workers (one run) | 35.5 | 31.9 |
| Pack | 26 to 33 | 17 to 25 |
| Unpack | 18 to 29 | 8 to 13 |

## Packing

A batch that waits 4 ms has the witness fed, and a late feed has ticks packed for the other site. Both used to cost the leader's thread most when it was already behind.
`AppendPacker` now packs frames of over 8 KiB on a thread of its own, one at a time for each peer. In the simulator that thread goes on while the disk is stalled.

| Not built | Why |
|---|---|
| Plain ticks between the sites | On paper, the 9 further bytes of a tick cost each end about as much in TLS and the kernel as unpacking now does, and the link would need over twice the rate. |
| The process's pool for packing | It would start two threads for each core in every log node. |
| Sweeps on another thread | They take 4%, and most are sliced already. |

## Together

`abc39c78` against `b157492a` in turn, on 32 AMD EPYC threads (family 25), with `tools/speed/brief.py scenarios/open.toml 6 12` and new seeds. Every run passed the checker.

| | Before | After |
|---|---|---|
| Seconds that the host withheld | 16.9, 0.9, 12.9 | 3.4, 2.9, 12.8 |
| A leader's busy share | 0.80, 0.73, 0.82 | 0.63, 0.65, 0.64 |
| A follower's | 0.66, 0.59, 0.68 | 0.48, 0.53, 0.49 |
| Median `sync` plus `other_copy`, µs | 1,062, 630, 1,307 | 483, 529, 716 |
| Median `to_leader`, µs | 891, 775, 867 | 840, 877, 957 |
| p50, ms | 5.9, 3.9, 7.9 | 4.5, 5.7, 7.4 |
| p99, ms | 18, 9.7, 51 | 15, 52, 37 |
| Emitters moved | 0, 0, 46 | 98, 276, 133 |

The log's stages and busy time fell, and the whole way did not: the workers were saturated, and replay made most of the tail. More emitters moved.

## The hold by itself

A later commit, which also has cheaper deliveries, against the same with no hold in `Appender.flushUnlessSyncing`. The method is the same, with the states of 2 GB cut to 256 MB. Every run passed the checker.

| | No hold | Hold |
|---|---|---|
| Seconds that the host withheld | 49, 48, 9.4 | 29, 35, 0.7 |
| Busy cores of the four log lanes | 2.58, 2.67, 2.60 | 2.22, 2.17, 2.17 |
| A leader's busy share | 0.75, 0.77, 0.72 | 0.65, 0.63, 0.61 |
| The four medians from the feed to the commit, summed, µs | 3,209, 3,127, 2,585 | 3,162, 3,541, 2,289 |
| p50, ms | 5.9, 5.4, 3.9 | 5.5, 6.2, 3.3 |
| p99, ms | 17, 13, 9.3 | 15, 20, 7.1 |
| Emitters moved | 0, 0, 0 | 0, 198, 0 |

The hold saves a sixth of the lanes' time, and is kept for that. The host withheld too much for these runs to show a gain in latency. Over both series, emitters moved in four runs of six with the hold and in one of six
without. Whether the hold causes that is not known. By subtraction, the passes and the packer together save about 0.2 cores. Neither was timed alone in a cluster.

## Left

- A leader still takes about 305 ns for a tick on this machine, down from 360 to 405. The aim was 100. I expected more of the passes, but most of the time is paid for each frame, in TLS and the kernel.
- Standbys' streams are still sent by the lane's thread. They were 14% of a leader's time, and moving them needs links that another thread owns.
- A follower's next write still waits for the lane's thread. A lane still moves when both sites are overloaded.
- Nothing was done for a site's death at the peak. In the simulator the longest wait is 43 to 49 ms, and p99 is then 11.5 ms.
- The sweep for P9, on two seeds, holds in 1,017 of 1,024 runs. The rest are [the four known cases](choosing-the-emitter.md), whose p99 is now 17.4 to 21.6 ms, where 18.3 to 19.8 was recorded.
