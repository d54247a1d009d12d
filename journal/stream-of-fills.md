# A stream of orders and fills

**The problem.** Risk and back-office systems could only poll CSV. A poll took 0.4 to 1.9 s, went by time, and could miss an intent that was cancelled unsent. The aim: no gap, no repeat, either desk, and 20 ms from the commit at 100,000 fills a second.

**Where the newest reports come from.** The first three were rejected by reading.

| Option | Outcome |
|---|---|
| The trail's files alone | Each look lists two directories and drafts a volume from the log. |
| The trail keeper's two buffers | Free, but a slow archive would stall the stream. |
| A ring that the lane fills | Every report would be copied again on the lane's thread, read or not. |
| The desk asks every 4 ms, and the lane reads the log in its memory | Chosen. It costs nothing with no reader, and the same for one reader as for 32. An answer stops at 48 KB. |

A reader has no queue. It takes from the desk's window of 48 MB if that holds its place, and otherwise from either site's trail. So a slow reader and a cursor that is days old are one case.

**The cursor** has each lane's position, and a count of rows at it, since the legs of one cancellation share a position. One time for all lanes would let a halted lane hold up the rest.
A log that is founded anew keeps the cluster's ID and repeats positions, so the cursor also has the series of each lane's first deployment.

**Repeated cancellations.** The log may hold a cancellation twice, with a cursor between them. A reader that meets one whose intent is older than its cursor reads the cancellations back to that intent, once.

**The dashboard** polls the last 100 fills of one stream at the desk. A browser has six connections to a host, so six tabs with a stream each would have blocked Halt.

**Figures.** Each is from one run of a cluster with one lane and about 29,000 fills a second, on 32 cores that other work overloaded. They guided the work and prove no aim.
A fill's wait runs from its time at the exchange to the command's output, so it includes the commit.

| Change | Load average | Wait: least, p50, p99 (ms) | Export of 0.8 million orders, twice | The desk's CPU time for it |
|---|---|---|---|---|
| The stream, a cache of dates, and the desk with its optimizing compiler | 128 | 8.5, 23, 54 | 12.9 and 11.2 s | 6.0 and 3.9 s |
| Reading ahead, and plain cells written without the CSV library | 124 | 8.6, 27, 129 | 11.4 and 9.4 s | 3.9 and 2.3 s |
| Parts of 192 KB in place of 48 | 56 | 7.2, 17, 40 | 5.4 and 6.0 s | 2.8 s, and 5.2 s at a desk that had served nothing |
| The same, beside a second reader that never reads | 89 | 8.2, 25, 204 | 6.6 and 5.0 s | 5.3 and 2.8 s |

The wrong guess was that the export waited for the desk's CPU. Halving that gained little, since the time went into 2,200 round trips. The gain of larger parts cannot be told apart from the lower load, nor the last row's p99 from the noise.
A larger part holds a lane's thread longer while it is sent, which was not timed. Catching up through `--follow` ran at 73,000 to 110,000 rows a second, with 7 to 9 µs of CPU time a row at both the desk and the command.

**Not shown.** One attempt at 110,000 orders a second overloaded that machine: its reader got 31,000 fills a second, 0.8 s late at the median. So 20 ms at 100,000 a second is unproven, and the cost a row leaves little room.
The open was not timed with a reader on. `tools/speed/stream.py` is written to measure both.

**Tests.** `OrderStreamTest`, `DeskTest`, `DashboardTest`.

## On a machine of its own

`tools/speed/stream.py` at `70a36002`, on 32 AMD EPYC threads (family 25), one run each. The first two rows have a stalled reader beside the timed one, and no checker.

| Fills a second | A fill's wait, p50 / p99 / longest, ms | Export, s for a million orders | CPU seconds withheld |
|---|---|---|---|
| 131,000 | 17 / 73 / 97 | 4.3 | 8.0 |
| 60,000 | 14 / 62 / 98 | 5.3 | 0.5 |
| 3,600, in `open.toml` | 13 / 28 / 88 | | 0.8 |

The rate of 100,000 is met. The 20 ms are met only at the median, and the export misses its 3.4 s. Each piece of output counts with its oldest row's wait, so the waits err on the long side.
Tick to order had a p50 and p99 of 3.27 and 4.8 ms with the reader, and 3.21 and 5.3 without, with 19.8 s withheld. Both runs passed.
