# One subscription for each log node, and one copy for the witness

## Problem

Every leading lane read the whole feed and sent the witness its own ticks. So a site took 34, 300 and 1,098 bytes from the exchange for each tick at 2, 16 and 62 lanes.
With a site down, four lanes sent the witness 9 to 12 bytes a tick, and a link of 100 Mbit/s stopped all trading at the reference peak. That link allows 6.25.

## How much lanes overlap

A lane is a set of strategies, not of symbols, so no partition is clean. These are the shares of the feed that one lane logs, worked out from each scenario's draw of symbols.

| Lanes | 2 | 4 | 8 | 16 |
|---|---|---|---|---|
| `open.toml`, placed by load | 0.74 | 0.58 | 0.46 | 0.37 |
| also by symbols | 0.75 | 0.50 | 0.34 | 0.18 |
| `headroom.toml`, by load | 0.78 | 0.53 | 0.32 | 0.17 |
| also by symbols | 0.80 | 0.44 | 0.24 | 0.12 |
| `next-size.toml`, by load | 0.98 | 0.87 | 0.68 | 0.46 |
| also by symbols | 0.98 | 0.72 | 0.48 | 0.28 |
| the same, for a log node of two lanes | 1.00 | 0.93 | 0.71 | 0.47 |

The rows by load come from a model with another seed, and the others from the lab's own placement.
So doubling the lanes can raise the rate by 1.8 to 2 times for `headroom.toml`, but for `next-size.toml` only by 1.36, 1.5 and then 1.7. Without placing by symbols that was 1.13, 1.28 and 1.48.

The lab now charges a strategy for the ticks that it adds to a lane, at half of a delivery's cost. At first I weighed a lane's thread as much as a worker's fair share. That gave `open.toml` 0.25 at eight lanes,
but its busiest worker thread had 1.6 times the mean load, against 1.08 now. Homes are still chosen by load alone, so a cluster of two lanes is placed as before.

## From the source

| Option | Verdict |
|---|---|
| Fixed ranges of symbols, as exchanges' multicast groups are | No. A strategy of 300 random symbols needs every range. |
| Each lane selects its own symbols | Built, as the fallback. A tick crosses once for each lane, and a follower has no ticks to build batches from. |
| One selection for the node, on a thread of its own | Not built. Every tick would wait for a further wake-up, also in the usual node that leads one lane. |
| **One selection for the node, on the thread of a lane that it usually leads** | Chosen. Other lanes read a ring, and are woken. |

The subscription follows the foremost leader and not the present. Otherwise the backlog after a standstill would lie outside the ring, and go to the witness once for each lane, just when the link is fullest.

A change of symbols must not let a run through that was filtered by the old ones. The source confirms each choice in the stream, and the ring says from which entry on a lane's choice holds.

## Names

The leader used to name its ticks by one bit for each tick of the feed. That is 1 byte a tick at eight lanes, and a cost that grows with lanes times the feed.
[That design](carrying-ticks-once.md) had rejected naming by symbols, because they change at uncommitted positions. Now the leader packs its ticks until a change is committed, and both sites work out the same set from the log.
For that the set must also shrink within a term, which it never did. This showed a hole: a leader elected while a change was pending left out the symbols that the change dropped, even if it then failed.

## To the witness

| Option | Verdict |
|---|---|
| Store only the ranges | No. The log would rest on the source sending ticks again. |
| Each lane sends the ticks that no other has claimed | Not built. It needs two bitmaps, and sparse runs pack badly: about 6.1 bytes a tick on paper. |
| The witness stores the node's packed runs in each lane | Not built. It costs no CPU time, but 16 lanes would fill the disk four times as fast. |
| The witness stores each tick once | The best on paper, and a new format with its own trimming and repair. Not built. |
| **One stream for each log node, from which the witness builds and packs each batch** | Chosen. The files and the consensus are unchanged, and the witness now checks the sites' checksum. |

The stream is ordered, so it carries each price as its move since the last. That should save 0.6 bytes a tick, and was not measured by itself.
The witness waits 250 ms for ticks before it refuses a batch. A shorter wait would answer a queue on a thin link with more bytes.

## The lab

The exchange's thread made, encrypted and sent everything. Under heavy loads it now has threads for its sockets, and several that make ticks.
A profile at 6 million ticks a second and four log nodes, on a crowded machine, still gave it 115 ns a tick:

| Part | ns |
|---|---|
| Making ticks that were not ready | 37 |
| Waking the socket threads | 26 |
| Selecting for four log nodes | 14 |
| Matching | 14 |
| Encoding | 14 |

I had expected a wake-up to cost far less than a send. The makers each had one block in hand, and now have eight.

## Measured

Every figure is one run, with a new seed, on 32 AMD EPYC threads whose host was often crowded. So none of this is the three runs in turn that a firm figure needs.

**A thin link to the witness.** North dies at 2,000,000 ticks a second, and the link has 100 Mbit/s. Each of four lanes keeps 65% of the ticks.

| Commit | Lanes | Withheld, s | Expired | p99 at the peak without North, ms | From the exchange, bytes a tick |
|---|---|---|---|---|---|
| Before | 4 | 1,140 | 37,334 of 39,958 | never sent | 65.6 |
| The partition alone | 4 | 132 | 8,999 of 56,637 | 34, once it had caught up | 24.5 |
| The partition alone | 8 | 347 | 31,277 of 54,119 | never sent | 23.1 |
| With price moves and the lab's threads | 4 | 16 | **0** | 23 to 26 | 25.3 |
| The same, later | 8 | 15 | **0** | 30 to 41 | 28.3 |

The first three were late before North died, so they say more of the host than of the link.

**More log nodes.** `tools.speed.ramp` raises the rate every 3 s for 160 light strategies, with all data in memory. Its lanes overlap far less than those of `next-size.toml`. Each cell is p99 in ms, and a dash means that intents expired.

| Million ticks a second | Withheld, s | 2 | 4 | 6 | 8 | 10 |
|---|---|---|---|---|---|---|
| 1 log node of one core, 2 lanes | 3.6 | 49 | 26 | - | - | - |
| 2 log nodes of one core, 4 lanes | 8.2 | 263 | 425 | 33 | 61 | - |
| 1 log node, 2 lanes, not confined | 60 | 16 | 11 | 15 | 9.8 | - |
| 2 log nodes, 4 lanes, not confined | 71 | - | - | - | - | - |
| The same, before the partition | 8.4 | 15 | 71 | - | - | - |

By the rule that I had set beforehand, a p99 of 50 ms, doubling gave 1.5 times, and the aim was 1.7. Counting steps in which under 1% expired, it gave 2. The steps are too coarse to tell more.
The second row's first two steps were slow, perhaps because the compilers shared that one core. Its exchange was 97% busy from 6 million on, and the first row's was 90% busy when it failed.

Unconfined, the exchange is full before two lanes are, which is why the nodes were confined. The fourth row had only eight shared cores, and tick makers with one block each. I changed both, and did not run it again, so its cause is not known.
On a faster machine (family 26), one log node of one core carried 7 million, the highest step tried, with a p99 of 15 to 84 ms.

**The lab does not keep ahead at the aim.** With 100,000 orders a second, 4 million ticks had a p99 of 27 ms, and 8 million collapsed. The exchange was 85 to 94% busy, and the busiest lane 73 to 94%.

**`headroom.toml`,** cut to 12 s of the peak, let 226,333 of 378,470 intents expire, with 29 s withheld. The exchange was 62% busy and the lanes 70 to 80%. Collections took 23 ms at the median and up to 231, and the longest stage was the way to the workers.

**`open.toml`** was not measured: its one run did not end within 100 s, with 112 s withheld.

## Left

- Every leader still reads all reports.
- A follower does not wait for a tick that is a little late. On a busy machine naming therefore fails often, and each lane then sends its own packed ticks between the sites.
- The witness stores a tick, and passes it on to a site, once for each lane.
- `apply` chooses a lane by its count of strategies. Only the lab knows the symbols' rates.
- The forecast of the witness's link counts the stored form's headers and whole prices, so it warns somewhat early.
