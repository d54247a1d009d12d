# The trail's deletions stalled the log

**Problem.** At each save the trail wrote its whole volume of up to 5 MB again, and then a stand-in. In a trace of the disk, 80% of the syncs over 1 ms lay beside those saves.

## What disturbs a sync

Four threads wrote and synced 12 KB on a bare disk, while a fifth did one thing at a time to a file of 5 MB. The disk is virtio under ext4, mounted with `discard`. Two runs, on a shared machine:

| Beside the logs | A sync's p50, µs | Syncs over 0.7 ms |
|---|---|---|
| Nothing | 220, 209 | 0.2%, 0.1% |
| Writing pieces of 64 KiB, back to back | 270, 263 | 0.2%, 1.4% |
| The same with rests of 1 ms, which takes eight times as long | 226, 217 | 0.5%, 0.5% |
| Overwriting, as a snapshot does | 293, 264 | 1.3%, 0.2% |
| Syncing the file and its directory | 234, 224 | 0.2%, 0.2% |
| **Deleting it** | 415, 398 | **22%, 35%** |

**Wrong guess.** I had blamed the writes, and meant to pace the trail and the snapshots. Paced writes delayed no fewer syncs in all, so snapshots are as they were. What matters is to free no large file.

## Options

| Option | Verdict |
|---|---|
| A format that grows in place | Not built. Readers, the mirror and backups all rest on files that never change. |
| A new volume at every save | Not built. A quiet lane would leave 11,700 files a day, for good. |
| A save of 512 KB or more is a volume for good. Smaller ones go into parts of 256 KB, which are joined at 4 MB. | Built (`TrailAppender`). The format is the same, and a part goes only once its volume is synced. |

A busy lane now writes each report once and deletes nothing. A quiet one rewrites only its last part.

**Price.** A busy lane's volumes can be as small as 512 KB, and those of causes 256 KB, so there are more files. Up to 256 stand-ins are kept, where there were 16. A restart leaves its parts unjoined.

**The gain was not timed by itself.** With this and the log's other changes, 0.6% of all orders still took over 3.5 ms beside a slow sync, in one run on family 26. That remains the largest cause.
Deleting an expired segment on such a disk should stall the log too, and was not measured.
