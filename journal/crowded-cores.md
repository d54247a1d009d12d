# A cold open on crowded cores

**Problem.** A cold, uneven open keeps 22 cores of one machine busy beside the lab's. Its p99 was over 100 ms, and emitters moved with no fault.

## Emitters that moved before the open

Each run had 170 to 350 grants for "slower". A small cluster's events showed that each batch of new strategies was recalled just after its first grant.
A replica's first figure is the age of its deployment, and the judge had also counted the time for which only the twin was loaded.
Stalls of loading then counted as noise and as failed returns. So some emitters were still away when the lab gave up waiting, and went home in the peak.

Now a judge starts at the first grant, which waits for home to have caught up. For 30 s after a deployment in a closed market, only a worker that is down or silent loses a right, and that is not held against it.

## Collections

A worker's nursery is now up to 256 MB, not 16. [Larger ones had failed](choosing-the-collector.md) because one collection then copied all that a deployment had loaded.
So the loader's thread causes a young collection whenever it finds over 12 MB in use. Java has no call for that, so it fills the nursery.
With no collection at all in the workers, a cold open still collapsed (the third row below). So I was wrong to take them for the main cause.

It has a price. With 4,000 strategies in one lane, the longest pauses were 36 to 72 ms, against [7 to 26](crowded-lanes.md) twice a second. Rights moved 3,313 times in the last 4 s of 20, and nothing expired (one run, on a shared machine, with the limit on threads below).

The judge's cure is partial too. Later runs still had 28, 48 and 56 grants for "slower" and 13 to 75 for a lapsed lease, counting those in the peak. Runs with long stalls had 183 to 900.

## First tries

Virtual machines of 32 AMD EPYC threads (family 25), new seeds, 6 s of calm and 8 s of the peak, one run each. "Slices" are short turns on a core, which a thread can ask of Linux since 6.12.

| Cold open | Withheld, s | p50 / p99, ms | Expired | Moved | Longest collection, ms |
|---|---|---|---|---|---|
| `b9f83cc7` | 37 | 30 / never sent | 727 | 8 | 100 |
| `38ccba44` | 2.7 | 8.3 / 158 | 0 | 17 | 107 |
| That with a nursery of 3 GB | 11 | 202 / never sent | 3,566 | 156 | 58 |
| That nursery, slices for the pools, and 3 threads for standbys, not 14 | 2.9 | 6.8 / 61 | 0 | 0 | 17 |
| The same with the small nursery | 3.4 | 6.8 / 62 | 36 | 26 | 35 |
| `uneven.toml`, as the fourth row | 3.8 | 4.9 / 13.7 | 0 | 0 | 3 |
| Both cures, slices for the emitters' pool, and a limit on standbys' threads that follows their waits for a core | 5.3 | 6.8 / 37 | 3 | 88 | 13 |
| The same | 4.0 | 5.7 / 63 | 0 | 0 | 5 |

The first two rows do not show that [huge pages and fewer instructions](pages-and-pauses.md) made the cold open worse, but the host was unfair to the first. Nothing was taken back.

## Switches within a run

Seven switches changed every 0.6 s in all processes at once, over 42 s of the peak. Each cell is a switch's own effect on a period's p99, in percent, by a fit over 65 periods.

| | Cold open | `uneven.toml` | Cold open | `open.toml`, states cut to 256 MB |
|---|---|---|---|---|
| Withheld, s | 7.1 | 1.1 | 194 | 725 |
| The run's p50 / p99, ms | 3.8 / 38 | 3.3 / 5.6 | 5.7 / 117 | 6.2 / 283 |
| Expired; moved | 0; 84 | 0; 0 | 0; 0 | 47; 0 |
| An effect's standard error | 11 | 6 | 13 | 35 |
| Two threads for standbys | -8 | -8 | | |
| Two for emitters | 0 | -1 | | |
| Slices for the emitters' pool; the standbys' | -12; 0 | -5; 0 | | |
| Standbys share work later | -9 | -8 | +14 | -26 |
| Emitters share work later | +3 | +1 | +7 | -22 |
| **Slices for log nodes and the witness** | **-37** | +11 | | |
| Only the log's lanes; writers; other threads; the witness | | | -24; -10; -4; -5 | +37; +6; +97; +8 |
| Slices for workers' other threads | | | +20 | +27 |

Only slices for the log's members stand out, and they may cost something where cores are free. **Neither they nor the limit on threads are in the product,** since they were finished too late to be checked.
They are the next thing to try, on a quiet host. Two more such runs, on family 26, ran out of time and gave nothing.

## The result

`bc54f36f`, with the judge's cure and the nursery, in turn with `d0432f56`. Much else lies between the two, and neither change was timed alone. All had 6 s of calm.

| | Withheld, s | p50, ms | p99 | First second's p99 | Expired | Moved |
|---|---|---|---|---|---|---|
| `open.toml`, 10 s: `d0432f56` | 27, 1.1, 2.1 | 6.9, 4.1, 4.0 | 20.6, 11.1, 8.2 | 18, 27, 11 | 0 | 0, 187, 0 |
| `bc54f36f` | 1.9, 2.3, 2.5 | 3.8, 3.2, 3.3 | 20.6, 4.9, 5.3 | 96, 7.7, 8.3 | 0 | 0 |
| Aeron Cluster | 0, 1, 1 | 3.0, 3.1, 3.0 | 3.8, 4.1, 3.8 | 4.7, 3.7, 3.7 | | |
| Cold open, 8 s: `d0432f56` | 2.9, 2.0, 1.3 | 9.3, 8.2, 6.9 | 468, 82, 71 | never sent, 190, 145 | 288, 0, 0 | 52, 0, 0 |
| `bc54f36f` | 1.0, 2.3, 0.4 | 5.9, 6.9, 4.9 | 37, 40, 26 | 59, 74, 45 | **35**, 0, 0 | 0 |
| `site-loss.toml`, 12 s: `bc54f36f` | 1.7, 1.9, 0.3 | 3.7, 3.6, 3.5 | 24, 26, 23 | 9.7, 9.6, 10.4 | 0 | 200 each |

Every target is missed. What is known of the causes:

- **The open.** About half of the orders over 5 ms met a slow sync. In the first run the slowest 1% waited 29 ms for the second copy and 11 in replay, and why is not known.
- **The cold open** keeps 22 cores busy. Replay takes 12 to 21 ms of the slowest 1%, and the way to the follower 6 to 17. The 35 expiries are unexplained: no emitter moved, and the run's evidence was not kept.
- **A site's loss.** The longest waits were 104, 124 and 163 ms, and p99 with North down 23. The slowest 1% waited 19 to 25 ms for the second copy and 6 to 17 in replay.
  Earlier series, of other cuts and machines, had waits of 63 to 97 ms. `d0432f56` was not run in turn here, so a regression is not ruled out.

Not run: `uneven.toml`, `headroom.toml` and random mixes on the final code, 16,000 strategies, and the highest tick rate of either system.
