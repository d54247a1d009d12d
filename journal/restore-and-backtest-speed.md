# The time of a restore and of a busy backtest

Each figure is one run on a shared machine of 32 cores, at a load of 7 to 60. The shares are from profiles.

## Restoring 416 small strategies

| After | Time |
|---|---|
| No change | 89 s |
| The optimizing compiler, and passing over the unused end of a state in pieces | 66 s |
| No survey for each upload | 35 s |

Three quarters of the CPU time looked for the last used word of each 8 MB state, and checked a line's sum for every word. Removing that gained less than it promised, since the rest was waiting: the desk surveyed all 416 strategies before each upload of 208 bytes.

Uploading four files at once was written and dropped unmeasured, since a log node takes one data set at a time.

Another fleet of 416 then took 51 s under a profiler, at a load of 25. Trying and saving eight states at once, checking each jar once, and uploading to the lanes side by side brought it to 25 s, at a load of 17. The three were not timed apart.
The aim, a fifth of 121 s, is nearly met. Half of what is left is uploading the states.

## A backtest of 9.3 million ticks and 8.1 million replaces

It took 27 s, and 25 s once an open order was found by a checked guess. The binary search among 600 orders fell from 22% of the samples to 8%.

The aim of a fifth is missed by far. A replace reads and writes some hundred words of the books, and each read checks its line's sum, which is a third of the time. Two ways are untried: reading a row under one check, and checking a backtest's memory once at its end.

## Scanning open orders in a backlog

After all three members of the log had been down for 6 s, market makers took 10.1 and 11.2 s to trade again on four cores, which failed the audit. In a backlog all their orders are pending, so they scan them on nearly every tick.
Each field that they read checked the line of the table's size and head again. Those two are now checked only when they differ from their last known value. Four runs then took 6.3 to 8.8 s, of which the restart is about 4.

The log's new collector was a wrong guess: with the serial one, four runs beside those took 6.4 to 8.2 s.

That was not enough. In the next whole audit, one of the two scenarios took 11.8 s. Any word of the open orders that was lately checked is now spared while it keeps its value, and the first compiler finds a word's line with one narrow product. Six runs took 5.5 to 7.8 s.
The two changes were not timed apart, and the limit is 10 s.

The same audit's reader of the stream fell behind, at 1,000 to 2,000 events a second. The readers and judges of eight runs shared one Python process. Each run now has its own, and that scenario's reader kept up. No limit was changed.

## The busy backtest with room for more open orders

A market maker over `BusyDay`'s 9.6 million ticks made 9.6 million replaces. Each figure is one run, the three side by side on a shared machine, and all ended on one hash. Reading took about 2 s more.

| Change | Time |
|---|---|
| None | 27.9 s |
| All memory off the heap, as in a node | 26.9 s, which may be noise |
| A checked guess in `TieredRows.find`, which always searches | 21.7 s |

In the profile, checking lines' sums is 31% of the samples, and the search for an open order 22%, with its checks. So even with both gone it would be far from a fifth.

Neither change was kept. The guess is on a live order's path too, where each removal shifts the rows and makes guesses miss, and that cost was not measured.

## With the list of orders

Writing `orders.csv` about doubled the busy backtest: 9.6 million rows, 1.35 GB. Three runs took 58, 78 and 63 s, the first two under a profiler, at a load of 30 to 90.
The rows were 40% of the samples, mostly in the CSV library's locked writer and in `Instant.toString`.

| Change | Result | Kept |
|---|---|---|
| Rows go through the export's writer, on a second thread | 31.9, 34.3 and 30.2 s against 63.0, 54.7 and 51.0 s, in turn, for `SkewMaker` over `BusyDay`'s 4.8 million rows. The load was 31 to 68, and the host withheld 103 s of the whole machine's CPU time. All files had the same bytes. | Yes |
| With that, `TieredRows` gets the checked guess, and a report reads its intent once | 31 s against 63 s, in one earlier pair. In a profile the search fell from 14% to 4%. | No: both are on a live order's path, where they were not timed. |
| The export's writer fills bytes directly | No gain shown for an export. A million rows took 3.5, 4.6 and 7.1 s against 3.8, 3.0 and 5.6 s, in turn on a busy machine. | Yes, as a part of the first row, from which it was not timed apart |
| A restore reads snapshots side by side, and saves a small state once | Not measured | No |

The first version gave every time nine decimals, and left midnight of an undated file empty. Times are now spelled as before.

All three aims are missed, for these measured causes:

- **The backtest.** Even with the second row, a third of the main thread's samples read the books' words, and most of that checks lines' sums. The rest is spread thinly.
- **The export.** One thread spends half its samples writing cells and a quarter making them.
- **The restore.** 416 strategies took 41 and 43 s at a load of 23 to 48. In the second run, 18 s went to detaching the saved states, which is a change of each strategy, eight at a time for a lane of a worker.
  Each snapshot is also read four times, which is three quarters of the command's CPU time.

`CopiedStates` and `Uploads.tryStarts` both load data sets, and were left apart. The first frees each strategy's at once, since a whole cluster's may not fit one process.
