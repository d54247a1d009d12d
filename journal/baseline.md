# The baseline

Commit **`bec976e`** ("Add the README and the fault model") is the baseline for later measurements. It is the first commit
that did the whole main job and had its manual.

| Check | Result at the baseline |
|---|---|
| `./twinlane demo` in a fresh clone, held to 2 cores | Passes in 61 s, the build included |
| `mvn -B verify` in the same clone, held to 2 cores | Passes in 6 min 11 s |
| A Nasdaq ITCH 5.0 recording of AAPL at speed 900, with North killed for 3 s | Passes: 1,274 intents, failover wait 196 ms |
| A LOBSTER recording of AAPL at speed 180, with the same fault | Passes: 1,600 intents, failover wait 210 ms. At speed 900 it passes too, but the file ends before the fault. |
| The checker on planted breaches | 69 breaches, each failing the promises that it should |

## Figures

Three runs of each scenario on a quiet 32-core machine, alternating with `bd9ad54`, whose figures are in
[docs/performance.md](../docs/performance.md). Every promise held in each. Times are in ms; the floor was 2.12 to 2.20.

| Scenario | p50 | p99 | p99.9 | Longest | Expired |
|---|---|---|---|---|---|
| `open.toml` | 4.24 | 141 | 228 | 262 | 0 |
| | 4.16 | 137 | 231 | 291 | 0 |
| | 4.40 | 118 | 227 | 288 | 0 |
| `site-loss.toml` | 13.3 | 248 | 426 | 489 | 0 |
| | 13.0 | 63 | 180 | 251 | 0 |
| | 13.4 | 199 | 423 | never sent; 503 of those sent | 30 |

From the baseline to `bd9ad54` the median p99 at the open went from 137 to 44 ms. The one change with a measurement of its
own is [prefetch-hints.md](prefetch-hints.md). The failover wait's median fell too, but its range (258 to 367) lies within
the baseline's, so that is no shown gain.

## What to look at next

Slow orders were grouped by time, worker and lane. Most lay in episodes of about a second on one worker thread. One ended
with a snapshot on that thread. Another hit both replicas of a lane at the same position, which suggests recompilation.
The rest are shorter, touch every worker at once, and crowd into the first two seconds at a new rate.
