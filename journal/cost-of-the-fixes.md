# What the fixes since 0.2.0 cost

Three runs of each commit in turn, with every node on one virtual machine of 32 cores that ran nothing else. The host withheld CPU time from four of the runs, so only large differences would show.

## `scenarios/open.toml`

Every run passed the checker. The later commit is "Record the rerun of NC33".

| | Release 0.2.0 | With the fixes |
|---|---|---|
| Tick to order, p50, ms | 52.8, 3.4, 3.4 | 6.1, 3.3, 3.5 |
| p99 | never sent, 6.2, 10.1 | 23.6, 6.0, 6.7 |
| Intents that expired, of 192,100 | 20,613, 0, 0 | 0, 0, 0 |
| Changes of emitter | 873, 2, 0 | 0, 0, 0 |
| CPU seconds | 3,840, 3,587, 3,219 | 3,989, 3,513, 3,582 |
| CPU seconds that the host withheld | 1,266, 201, 63 | 399, 1, 1 |

One run on a shared machine made 502 changes of emitter, from two stalls whose cause [was not found](em20-em22-full-collections.md).

## `scenarios/headroom.toml`

It needs more than the machine's cores. One run at the same commit passed: 8.7% of its intents expired, none after the peak, and emitters changed 2,961 times.
