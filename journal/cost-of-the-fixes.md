# What the fixes since 0.2.0 cost

Three runs of each commit in turn, with every node on one virtual machine of 32 cores that ran nothing else.

## `scenarios/open.toml`

Every run passed the checker. The later commit is "Record the rerun of NC33". The host withheld CPU time from four of the runs, so only large differences would show.

| | Release 0.2.0 | With the fixes |
|---|---|---|
| Tick to order, p50, ms | 52.8, 3.4, 3.4 | 6.1, 3.3, 3.5 |
| p99 | never sent, 6.2, 10.1 | 23.6, 6.0, 6.7 |
| Intents that expired, of 192,100 | 20,613, 0, 0 | 0, 0, 0 |
| Changes of emitter | 873, 2, 0 | 0, 0, 0 |
| CPU seconds | 3,840, 3,587, 3,219 | 3,989, 3,513, 3,582 |
| CPU seconds that the host withheld | 1,266, 201, 63 | 399, 1, 1 |

One run on a shared machine made 502 changes of emitter, from two stalls whose cause [was not found](bugs/em20-em22-full-collections.md).

A later series had "List the recheck in the changelog". Every run passed the checker, but the host starved the third pair.

| | Release 0.2.0 | With the fixes |
|---|---|---|
| Tick to order, p50, ms | 4.8, 3.2, 34.8 | 3.9, 3.7, 19.2 |
| p99 | 11.7, 5.0, never sent | 9.1, 7.8, never sent |
| Intents that were late, of 192,100 | 0, 0, 3,278 | 0, 0, 6,063 |
| Changes of emitter | 0, 0, 797 | 6, 91, 99 |
| CPU seconds | 3,733, 3,208, 3,045 | 3,971, 3,765, 4,095 |
| CPU seconds that the host withheld | 105, 1, 609 | 11, 6, 735 |

The median run takes 24% more CPU time. What moved emitters in the first two runs was not found.

## `scenarios/site-loss.toml`

Every run passed the checker, with 200 changes of emitter. The later commit is "Keep a replica that comes to the same wrong hash twice". The host withheld 2 to 9 s of CPU time from each run.

| | Release 0.2.0 | With the fixes |
|---|---|---|
| Wait at the failover, ms | 65.4, 77.4, 68.1 | 67.9, 78.5, 68.8 |
| Tick to order, p50, ms | 13.4, 13.1, 13.3 | 13.1, 13.3, 13.2 |
| p99 | 19.8, 19.2, 19.2 | 19.0, 19.7, 19.2 |
| CPU seconds | 3,315, 2,983, 2,870 | 3,500, 3,195, 3,327 |

The median run takes 12% more CPU time.

## `scenarios/headroom.toml`

It needs more than the machine's cores. One run at the same commit passed: 8.7% of its intents expired, none after the peak, and emitters changed 2,961 times.

## The fixes since `d0432f56`, the format seams and the gateway

Three runs of each commit in turn, the old one first, with no warm-up run, on a quiet machine of 32 cores. It was a virtual machine that ran nothing else, but its host had other tenants.
Each run was `./twinlane lab run` on a copy of the scenario, at full length, with a new seed that both runs of a pair shared. Each commit was judged by its own checker.
The product's CPU time is that of `report.json` without the exchange and the shaper, and includes spinning. Withheld time is the growth of steal in `/proc/stat` over the whole command. The report counts no denials.

### `open.toml`, seeds 83101 to 83103

| | `d0432f56` | `af5e484c` |
|---|---|---|
| Verdict | pass, pass, pass | **fail**, pass, pass |
| Intents | 192,066, 192,069, 192,059 | 192,063, 192,080, 192,069 |
| Intents that expired | 733, 0, 0 | 1, 0, 0 |
| Changes of emitter | 716, 4, 0 | 382, 222, 2 |
| Tick to order, p50, ms | 18.5, 4.9, 3.8 | 9.2, 6.8, 4.2 |
| p99 | 393.7, 11.9, 10.3 | 73.6, 24.5, 9.1 |
| p99.9 | never sent, 21.6, 16.2 | 170.5, 50.4, 14.0 |
| The product's CPU seconds | 3,009, 2,452, 2,305 | 2,605, 2,630, 2,379 |
| Workers | 2,266, 1,820, 1,697 | 1,957, 1,974, 1,770 |
| Log nodes | 655, 560, 548 | 568, 574, 547 |
| Witness | 58, 54, 42 | 59, 62, 44 |
| Desks | 30, 19, 17 | 21, 20, 17 |
| CPU seconds that the host withheld | 822, 27, 2 | 187, 59, 3 |

The failed run broke P9: an intent from 62.4 s was never sent, though the run had no fault. Its cause was not traced. The old checker passed a run in which 733 expired.
Across both commits, the median wait and the changes of emitter rise with the withheld time, so only the third pair compares like with like. There the new commit takes 3% more CPU time, nearly all in the workers, and its median wait is 0.4 ms longer.
One pair cannot tell that from noise.

### `site-loss.toml`, seeds 83201 to 83203

Every run passed, with nothing expired and 200 changes of emitter.

| | `d0432f56` | `e792e343` |
|---|---|---|
| Intents | 192,076, 192,073, 192,083 | 192,073, 192,084, 192,086 |
| Longest wait, ms | 60.1, 72.1, 59.5 | 66.4, 110.6, 83.1 |
| Tick to order, p50, ms | 13.2, 13.0, 13.3 | 12.9, 13.2, 13.3 |
| p99 | 19.3, 19.1, 19.3 | 19.1, 19.8, 20.0 |
| p99.9 | 24.3, 27.8, 25.0 | 26.6, 27.0, 32.5 |
| The product's CPU seconds | 2,125, 1,772, 1,848 | 1,807, 1,929, 1,888 |
| Workers | 1,556, 1,279, 1,336 | 1,303, 1,404, 1,368 |
| Log nodes | 487, 420, 430 | 428, 441, 437 |
| CPU seconds that the host withheld | 7, 8, 5 | 0, 10, 3 |

The longest wait is longer in each pair, by 6, 38 and 24 ms, and its median of 83 ms lies above the old range. This may be a real cost. The cause is not known, and these runs did not record whether that wait fell at the failover.

### Through the gateway, seeds 83301 to 83303

Both columns are `e792e343`, run in turn. The load is `open.toml` with a tenth of its rates and of each group of strategies (40 in all, none of 2 GB), all 8,000 symbols and one worker a site.
It was cut to 8 s at 20,000 ticks a second and a measured peak of 16 s at 200,000, so the JVMs were barely warm. Every run passed, with about 5,050 intents, nothing expired and no change of emitter. The host withheld under 2 s from each.

| | Direct | `protocol = "fix"` |
|---|---|---|
| Tick to order, p50, ms | 2.7, 2.9, 2.7 | 36.6, 41.2, 26.6 |
| p99 | 4.1, 4.3, 4.1 | 167.0, 168.7, 127.7 |
| p99.9 | 30.9, 46.8, 32.9 | 208.4, 193.0, 142.0 |
| The product's CPU seconds | 291, 290, 289 | 384, 442, 441 |
| Log nodes | 157, 153, 155 | 238, 278, 278 |

The median wait is 13 times as long. Here the ticks also come as FIX messages, from the test venue, and a wait counts from when a tick was due. These runs do not say how much of it is the venue's and how much the gateway's.
The next thing to try is the same rate of orders with few ticks.

## 0.5.0 on real processes

[Three short runs](../docs/performance.md#this-release) at `4f45aabb` are all that was timed, and none in turn with 0.4.0. The direct path's p50 and p99 lie within that release's spread.
The wait when North died was 221 ms, against 80 to 123. At a FIX venue the p50 was 11.9 ms, against 4.7 and 11.4, and 5.3 ms of it lay between the emitter and the venue, against 1.3.
The second commit explains about 2.2 ms of that. The rest of both differences was not traced.

## Single runs of 0.5.0

Each row is one run at the full load, cut to 6 s of calm and 12 s of the peak, on a processor of family 26. All passed, and nothing expired. The link shaper was 0.6 to 1 ms late at p99. Release 0.4.0 was not run in turn, so these show no cost exactly.

| `brief.py` | p50, ms | p99, ms | The longest wait when North died, ms | CPU seconds that the host withheld |
|---|---|---|---|---|
| `scenarios/open.toml 6 12` | 3.7 | 8.8 | | 13.4 |
| `scenarios/site-loss.toml 6 12`, with North down | 15.0 | 22.3 | 221 | 4.1 |
| `scenarios/open.toml 6 12 protocol=fix` | 11.9 | 43 | | 2.0 |

## The fixes since 0.5.0

`brief.py scenarios/open.toml 6 12`, at the simulated exchange, in turn on a machine of 32 cores that ran nothing else. Every run passed, and nothing expired.

| | `cfd86d8e` | `64956c3d` |
|---|---|---|
| p50, ms | 3.36, 3.23, 3.22 | 4.67, 3.22, 3.20 |
| p99, ms | 5.27, 4.69, 4.64 | 13.6, 4.54, 4.81 |
| Busy cores | 13.9, 13.1, 13.3 | 16.0, 13.6, 12.9 |
| CPU seconds that the host withheld | 17.5, 0.9, 1.1 | 15.7, 0.3, 0.4 |

The two quiet pairs show no cost. In the first pair the new build was much slower on a like host, and moved two emitters; a quarter of its orders waited longest for the other copy. The cause was not traced. The FIX path was not compared, since the lab's venue and feed have changed.
