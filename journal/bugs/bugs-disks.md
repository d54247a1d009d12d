# Full disks, full archives and read errors

Each of these stopped a log node, and stopped it again at every start. None lost an order.

| Fault | Root | Why the tests had missed it |
|---|---|---|
| A2: a full archive stopped both log nodes within 11 ms, with no alert | Any exception in a background job stops the node, and the move to the archive was such a job. A start repeated the move before expiry could run. | The simulator counted every stop by an injected disk fault as correct, and gave the space back a moment later. Only one archive filled at a time, though real ones fill together. |
| A2: a forward jump of the wall clock expired the whole archive | Age was the wall clock minus a file's time. | The simulator had the jump, and then skipped its check of the files for that seed. The exemption hid the fault that it was written for. |
| A2: the archive needed direct I/O | Expiry, the trail and data sets all opened their files for it. Only expiry had been noticed. | Every test's archive lay on the data disk, or in memory. |
| A6: a read error stopped the node | Damage meant wrong bytes. An exception went past every checksum and repair. | The fake disk could flip bits, and could not fail a read. |
| A1: a node with a full data disk could not start | A start writes a ballot and a segment, and trimming needs entries to commit. | Full disks healed by themselves. |
| E9: the witness's quota was 16 GB on any disk | A constant. | Nothing compared it with a rate. |

## A read error is damage

| Option | Verdict |
|---|---|
| Catch the exception in each reader | Not built. Segments, snapshots, small files, jars, data sets, the trail and the exchange's journal each have one or more readers, and the next would forget. |
| A failed read is retried block by block, and a block that still fails reads as `0xFF` | Built, once, in `UnreadableBlocks`, for the real and the fake file. Every existing repair then applies. |

Zeros would not do as the filler: a blank snapshot header means "no snapshot", which raises no alarm.

Writing the peer's copy over the damage is not enough. A patch starts and ends inside blocks, the kernel reads such a block before it writes
it, and that read fails again. The fake disk does the same. So a repair that meets an unreadable block first replaces the file by a copy. That
copy may take 64 MB, so repairs moved from the writer's thread to the reader's.

On real processes, a preloaded library failed the first 8 KiB of two segments, a ballot, a summary, the owner's mark, both jars and all four of a
worker's snapshots. Both nodes started, the segments were repaired within 2 s, and the status was READY.

## What gives way when the archive is full

Something must: trading, the oldest history or the newest. The oldest goes first, since the trail already holds its orders.

1. An alert comes when a lane has used two thirds of its room.
2. The oldest segments expire early, to keep 2 GB (or a quarter of a small disk) free. Expiry itself writes the causes of orders, so it cannot wait for the last byte.
3. If the archive fails or hangs, segments wait on the data disk, under their archived names. They move when it is mended.
4. Once they hold more of the data disk than is left for the log, the oldest of them is dropped. That runs on another thread than the archive's, which may be stuck in a call to a dead server. For the same reason summaries left the archive's thread.

With 24 MB archives and 2 MB segments (the case's script), the first alert was up by 52% full, the archives stayed between 68% and 75%, and both strategies traded throughout.

An archive on ramfs, which refuses direct I/O, expired its segments at an `archive_limit` of 8 MB and kept their causes. That file system reports a size of
zero, which my first version would have taken for full.

## Ages without a trustworthy clock

| Option | Verdict |
|---|---|
| Limit how fast expiry may advance | Not built. A shortened retention would take days to act, and files stamped in the future would stay for ever. |
| A ledger of running time in the archive | Not built. It must be written to a disk that may be full, and a cluster that runs 8 hours a day would keep 21 days. |
| Monotonic time while running. At a start, add up the steps between the files' times, each capped at an eighth of the retention | Built. It needs no state. A jump and a restart together cost 21 hours of 7 days at most. |

The price: an outage longer than the cap counts as only the cap, so segments stay a little longer. The limit in bytes bounds that.

## The reserve

The first idea was a file that a start deletes. At 26 MB/s a lane, ticks would use up any such file in seconds, and the next start would have none. So
the reserve is first a rule: below 512 MB the leader logs no ticks, and goes on logging what gets the log trimmed. Near the very end a member
refuses all batches. The file remains for the other case, in which another program takes the last byte.

The rule began at a quarter of a small disk. On real processes with 64 MB disks, that paused the ticks with 10 MB free, while the status said
READY: the strategies held their rights and had nothing to act on. Now it is an eighth, the feed's credit shrinks with the room, and the status says why nothing trades.

The simulator now has blocks that cannot be read, disks and archives that stay full until its faults end, and archives wiped at both sites in turn. A log
node that stops because of its archive, or any node that stops on a read error, fails the seed.

**Left as it is.** A follower that is completely full sees no new entries, so it can trim only what its last summary allows. It waits for space while the
other site and the witness trade. The simulated exchange still stops when its own archive is full.
