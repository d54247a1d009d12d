# Strategies hint at the state that coming ticks will use

## Problem

At the open a site hands 17.6 million ticks a second to strategies on 8 threads, which leaves 455 ns for each. A delivery
took about 385 ns, of which all but 55 were one wait for a random word of the model ([replica-state.md](replica-state.md)).
So workers ran close to saturation. On a quiet machine each threefold burst left a backlog, and p99 was 64 to 139 ms. On a
machine that was also running builds they fell seconds behind, and 94% of the intents expired.

## Options

| Option | Result |
|---|---|
| More workers | Not tried: the scenario fixes four a site, and the two sites share 32 cores. |
| Run each callback twice, first with dummy reads, to learn its addresses | Not built. It needs no API, but doubles the strategy's own work, and dummy values lead it down wrong branches. |
| An optional `prefetch(tick)` callback; the runtime reads about 128 hinted words in one loop | Built. |

Java has no prefetch instruction, but a loop of independent loads overlaps its misses just as well. Every tick still reads
and rewrites a word that depends on that tick. The gain goes only to strategies whose addresses can be worked out from the
tick; one that chases pointers gets nothing.

## Numbers

`DeliveryBenchmark` with 8 MB models, alternating, on a busy machine: medians of 474 and 319 ns without hints, and 194 and
224 ns with them.

`open.toml`, alternating on a quiet 32-core machine, commit `89f1e29` against the same with hints:

| | p50, ms | p99, ms | p99.9, ms | Expired | CPU of one worker, s |
|---|---|---|---|---|---|
| Without | 4.23, 4.01, 4.40 | 114, 64, 139 | 301, 210, 223 | 20, 0, 0 | 115 to 148 |
| With | 4.03, 4.01, 4.31 | 25, 22, 49 | 151, 122, 131 | 0, 0, 0 | 92 to 100 |

## A wrong guess

I expected about 100 ns a delivery: 55 for the work, and 45 for the hint and an overlapped read. In the running cluster a
worker's thread is still 58% busy, or 260 ns a delivery with its sockets included. The profile puts 36% in the loop that
reads the words and calls the strategies, and shows that the second call through an interface, to four kinds of strategy in
no predictable order, is not free. Delivering a run strategy by strategy would cure that, and has not been tried.
