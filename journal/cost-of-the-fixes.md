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
