# Shortening the sync

**Problem.** A batch waits for the sync in progress, then for its own, and an order waits for the slower of two sites
([disk-tail.md](disk-tail.md)). That held most of the time above the floor.

## The designs on a bare disk

Each design changes the log's files or its recovery, so I first timed them without the log. The model is in the commit "Model overlapping,
shared and journalled log writes on a bare disk". Like the lab it has four logs on one disk, each with 2.6 KB every 100 µs, and threads that spin on cores
of their own. The disk is virtio with a write cache and no FUA, under ext4 with no journal. On that day a lone write and sync took 279 µs at p50, over twice the usual.

Times run from a batch's arrival until it and all before it are durable, in µs. Each cell has three runs of 2.5 s, taken in rotation.

| Design | p50 | p99 | Writes a second |
|---|---|---|---|
| As it was: one write in flight a lane, and zeros for the next segment in 64 KiB pieces | 606, 635, 670 | 1,178, 1,263, 1,295 | 9,300 |
| The same with 16 KiB pieces | 673, 702, 715 | 1,358, 1,398, 1,398 | 8,500 |
| Two overlapping `O_DSYNC` writes a lane, each padded to whole blocks | 673, 694, 745 | 1,360, 1,447, 1,510 | 14,600 |
| One recycled journal file for both lanes of a node, with the segments written behind it | 355, 356, 395 | 988, 1,350, 2,160 | 8,100 |
| The same with `O_DSYNC` | 414, 421, 459 | 913, 1,203, 1,655 | 6,900 |
| The same with two overlapping writes | 464, 536, 566 | 1,051, 1,214, 1,269 | 9,300 |
| **As it was, with no zeros being written** | 485, 515, 579 | 874, 908, 1,062 | 11,700 |
| No zeros, and at least 300 µs between a lane's writes | 595, 608, 617 | 1,060, 1,068, 1,076 | 9,800 |

An earlier pair of runs, with no zeros in any row:

| Design | p50 | p99 |
|---|---|---|
| `fdatasync` | 552, 738 | 1,617, 2,383 |
| `O_DSYNC` | 610, 670 | 1,230, 1,261 |
| Three overlapping writes | 736, 752 | 1,493, 1,555 |
| One thread that writes both lanes' files and then syncs both | 821, 870 | 1,785, 3,412 |
| A single log alone on the disk: one write in flight | 301, 390 | 605, 763 |
| The same with two overlapping writes | 299, 343 | 635, 803 |

**Overlap loses.** I expected it to remove the half sync of waiting. But without FUA every durable write is a write and then a flush, and a flush waits
for the flush before it. The queue only moves from the log into the kernel, and more requests make each one slower. io_uring would send the same requests, so I did not
build it. A disk with FUA may answer differently, and none was at hand.

**One writer helps only with one file.** That design has the best median, by 280 µs. It was not built into the log: the segments must still be written, and those
writes leave p99 where it was. It would also cost a second recovery path, readers that know the journal, and lanes that fail together. It is the design to
return to for nodes with many lanes, or for the median.

**The zeros were the tail.** They are as many bytes as the log, and were written just when the log was busiest. They cannot be left out, since a growing file
syncs far more slowly ([log-storage.md](log-storage.md)). They can be written earlier.

## A stock of prepared segments

| When to fill | Verdict |
|---|---|
| Recycle trimmed segments | Not built. Nothing is trimmed in the opening minute, and a move to an archive on the same disk keeps the file. |
| Quickly, whenever the log is quiet | Not built. Quiet is still 300 orders a second, and they would pay twice what the peak pays now. |
| A fixed 2 GB a lane | Not built. A tutorial's cluster would write 8 GB. |
| At once while the market is closed, by the number of symbols; afterwards only as fast as a quiet log uses it | Built |

Measured with `open.toml` cut to 10 s of quiet and 30 s of peak, a new seed each time, before and after in turn, on 32 cores. The floor was 2.12 to 2.17 ms. Every
run passed the checker and cancelled nothing. The host kept the cores waiting in the first three runs, so only the last three compare.

| Run | Cores kept waiting, s | p50, ms | p99 | p99.9 | The follower's sync, p50 / p99 in µs | CPU seconds |
|---|---|---|---|---|---|---|
| Before | 75 | 3.89 | 12.4 | 23.0 | 773 / 4,839 | 2,860 |
| After | 54 | 4.57 | 12.5 | 21.2 | 971 / 5,311 | 2,499 |
| Before | 73 | 4.19 | 13.9 | 22.3 | 927 / 5,702 | 2,480 |
| After | 2 | 3.27 | 5.59 | 9.86 | 508 / 1,581 | 2,447 |
| Before | 2 | 3.70 | 9.24 | 18.1 | 757 / 4,265 | 2,135 |
| After | 0 | 3.23 | 5.12 | 7.28 | 504 / 1,604 | 2,087 |

That is one quiet run against two, so the size of the gain is uncertain. Its direction agrees with the model. The lanes had 21 spares each about 15 s after the first was
made, and the peak used about one in 3 s, so the stock lasts for the opening minute.

The aims were 1.2, 1.5 and 2.5 times the floor. The best run has 1.52, 2.41 and 3.43. The two disk stages still hold 605 µs of its median, on a disk that syncs in 124 µs when
idle, because four logs queue for its flushes.

The price is up to 2 GB of disk a lane, which the stock gives back when the disk runs short. A surge that outlasts the stock is as it was before.

## A disk of 100 operations a second

Two things made such a disk worse than it had to be. A write took at most 1 MB, so syncs of 100 ms carried 10 MB/s of a lane's 26. Now a write that is
behind takes up to 16 MB. And the zeros wanted 400 operations a second at the peak. Now they rest twenty times as long as they took, once two pieces in a row have taken over 10 ms. Both follow from
the arithmetic. Only the first has a test, in simulated time.

## Fewer syncs, and a quicker writer

None of these was kept. The runs are the two of [frames-through-shared-memory.md](frames-through-shared-memory.md), in µs.

| Variant | p50 | Median of the seconds' p99 | To the leader | The sync | The other copy |
|---|---|---|---|---|---|
| A batch whenever the leader's sync ends | 3,148; 3,194 | 4,665; 4,370 | 808; 822 | 386; 415 | 54; 60 |
| At least 400 µs between batches | 3,164; 3,194 | 4,460; 4,965 | 847; 841 | 337; 363 | 74; 67 |
| At least 550 µs | 3,236; 3,227 | 4,708; 5,218 | 893; 890 | 310; 317 | 79; 73 |
| The lane yields its core as soon as it has handed a write over | 3,241; 3,304 | 4,684; 4,777 | 833; 847 | 401; 437 | 74; 76 |

Pacing shortens the sync by as much as it lengthens the wait for a batch. It should save some CPU, which was not measured.

**Wrong guess.** I thought that the writer starves while its lane is busy. A model in C had a spinning lane that is 40% busy, with bursts, and its writer on one core. Linux lets the writer in at once, so nothing helped:

| A lone log's sync, three runs with different lanes | p50 | p99 |
|---|---|---|
| As it is | 176, 154, 227 | 720, 421, 1,346 |
| The lane yields after every round | 181, 165, 234 | 660, 450, 1,808 |
| The writer has a short scheduler slice | 188, 162, 227 | 777, 458, 1,597 |
| No writer: `io_submit` with `RWF_DSYNC` | 237, 151, 224 | 4,416, 3,998, 3,984 |

The asynchronous write ends in a kernel thread, which probably waits behind the spinning lane.

A second model had four logs on the disk of a busy machine, so only its medians count. Times run from arrival until durable, in two runs:

| Design | p50 |
|---|---|
| As it is | 641, 580 |
| `O_DSYNC` | 483, 556 |
| One thread writes a node's two files, and flushes the device once | 537, 731 |
| All logs start their writes on a common grid of 250 µs | 589, 747 |
| One file for each node | 339, 462 |

One flush for two files gains nothing sure, and would rest on how ext4 works. **One file for each node is still the only design that clearly wins,** by 120 to 300 µs at the median. It is still not built, for the reasons above. A lone sync takes about 160 µs on this disk, and one of four about 300, since a flush waits for the flush before it. That queue is what limits the median now.
