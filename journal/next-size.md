# The next size, on separate machines

## The question

On 32 cores the lab, both sites and the exchange fill the machine before the product is full ([the partitioned feed](partitioned-feed.md)). So only more machines can say:

1. Does doubling the log nodes and lanes carry 1.7 times the ticks?
2. What is the highest rate of `next-size.toml`'s mix that holds, and what limits it?

The machines at hand have 8 cores each, and their traffic passes through tunnels. So the first test, on four of them, asks what one machine can send, receive and sync. That decides how many the rest needs.

## The first answers

[Later runs](#the-second-question) follow below.

1. **Only the first doubling does.** One, two and four log nodes a site carried 3, 6 and 8 million ticks a second for 8 s, which is 2.0 and then 1.33 times. On other machines one log node carried 4, which would make the first 1.5.
2. **4 million ticks and 40,000 orders a second held for a minute,** through the loss of a site. 5 and 6 million did not. The aim of 10 million is missed, on 88 cores a site of the 192 that it allows.
   The busiest thread is the simulated exchange's, at 77% for 4 million. Above that rate, every lane was late together for 20 s or more, which points at it. I have no run that proves it.

## The machines

Each has 8 cores of an AMD EPYC and 32 GiB. Their hosts withheld up to 4 cores' worth of time from one machine, and the same work took up to twice as long on one as on another.

| | MB/s |
|---|---|
| One TCP stream | 206 |
| All that one machine sends, or receives | 598, 502 |
| Synced direct writes of 256 KiB, or 64 KiB | 490 to 600, 290 to 340 |

Every node has a machine of its own. Round trips are 1 to 2 ms, and about 10 ms to the witness from run 3 on. Each run has a new seed and all 2,000 strategies, with one order for 100 ticks.
Runs 1 to 9 raised the rate every 8 s, under a sampling profiler. Those up to 8 were stopped before their promises were checked. **Lag** is that of the workers' lanes that emit, as the audit samples it five times a second.
I count a step as carried if lag did not grow through it, which is far weaker than that nothing expired. I chose that rule after seeing the runs, and each is a single run.

## The runs

| Run | Log nodes, lanes, workers a site | What was new | Carried, million ticks a second | What stopped it |
|---|---|---|---|---|
| 1 | 4, 8, 6 | Default settings; leaders get only their own reports | under 1.2 | The exchange, sending 10,000 frames a second to each of eight log nodes |
| 2 | 4, 8, 6 | `stream_rate = 8000`, and a timeout of 400 ms | 1.2, not 2 | Its thread, at 82%: it filtered for each, and made ticks again for those behind |
| 3 | 4, 8, 6 | Its thread packs each run | under 1.6 | Its thread, at 85%, a third of that in packing |
| 4 | 1, 2, 6 | As run 2 | 4, not 5 | The lanes at 90 to 95%, and 450 to 500 MB/s from each log node |
| 5 | 4, 8, 7 | Other machines, with the exchange on one of the best. Its makers pack. A lane has four workers. | 5 | A full collection at the exchange, and then at seven workers. Some never caught up. |
| 6 | 4, 8, 7 | Heaps of 1.5 GB from the start, by hand; `log_memory = "256MB"` | 8, not 10 | The exchange at 88%, lanes at up to 97%, and 6 to 7 of a worker's 8 cores |
| 7 | 2, 4, 7 | As run 6 | 6, not 7 | Lanes at 93%, and up to 440 MB/s from a log node |
| 8 | 1, 2, 7 | As run 6 | 3, not 4 | Not looked at |
| 9 | 4, 8, 7 | As run 6, with the default timeout, and North's power cut at 4 million | 5, not 6. Nothing expired at 4, and 2% at 5. P9 broke, and the other promises held. | The witness's thread, at 93% already at 4 million |

Runs 10 to 13 had no profiler, and the heaps of the product. They kept four log nodes, the default timeout, `stream_rate` and `log_memory`.

| Run | Load | Result |
|---|---|---|
| 10 | Steps from 5 to 8 million; North's power cut at 5 | Collapsed at 5. One of South's log nodes had 4.9 cores withheld and fell behind, the exchange stopped packing, and then all lanes fell behind. |
| 11 | 5 million for 60 s; North cut off and its power cut | 678,488 intents expired. Every lane was 0.5 s late for 25 s before the cut, while the exchange had 1.9 cores withheld. Some were 2 s late after it, when a log node had 3.8 withheld. |
| **12** | **4 million for 60 s; the same fault** | **Every promise held, and none of 2,560,253 intents expired.** |
| 13 | 6 million for 60 s; North only cut off | 314,014 expired, while every lane was late for 20 s before the cut. None expired in the 24 s of the peak without North. |

The promises of runs 10, 11 and 13 were not checked. For runs 12 and 13 I gave the steadiest machines to the exchange, the witness and South's log nodes, which flatters them.
In run 12 (seed 756906) North's links went silent 36 s into the peak, and its machines lost power one by one over the next 6 s. They did not return, so this says nothing of their syncs.

| Run 12, tick to order, ms | p50 | p99 | p99.9 | Longest |
|---|---|---|---|---|
| The whole minute | 19.8 | 73.8 | 172 | 305 |
| With both sites | 14.9 | 62.7 | 137 | 305 |
| Without North | 24.7 | 78.5 | 172 | 282 |
| `bench floor`, six minutes later | 9.8 | 680 | 713 | 728 |

The floor sends two whole copies of the feed through one log machine a site, so its tail is no lower bound for four. Hosts withheld from 0.03 to 3.6 cores a machine in the run, and 21 CPU seconds from the floor's exchange.
Emitters changed sites 4,141 times, of which the cut explains under 900.

| Run 12, one machine with both sites up | Busy cores | Busiest thread | MB/s in | MB/s out | MB/s written |
|---|---|---|---|---|---|
| Exchange | 4.0 | 77% | 8 | 138 | 21 |
| Log node | 2.3 to 2.7 | 55 to 63% | 24 to 46 | 149 to 175 | 75 to 82, and 150 once the prepared segments are spent |
| Worker | 2.9 to 4.5 | 38 to 58% | 71 to 92 | 1 | 5 to 21 |
| Witness | 3.7 | 66% | 74 | 70 | 97 |

## What each change did

**Reports.** A report is over 100 bytes, and there are two for each order. At the aim that is over 20 MB/s for each leader, worked out and not measured by itself. A leader now names its strategies.
The lane's number would not do, since a fill does not bear it. A range that was cut before a newer strategy was committed is asked for again.

**The feed.** A real feed is multicast, and costs its source nothing for each reader. I weighed three stand-ins.

| Option | Verdict |
|---|---|
| More processes that publish the same market | Not built. It needs a new kind of node, and a hop for the clock. |
| Pack each subscriber's own ticks | Not built. It is the fewest bytes, but packs eight times. |
| **Pack the whole run once, and let each subscriber filter** | 3.6 bytes a tick in place of 11.7. It costs the tap's lane about 30 ns a tick. |

My first try (run 3) was worse than none. The exchange kept only its last run, and a batch of 2 ms is two or three, so it packed everything again for each subscriber.
Subscribers now take turns by the run, and the makers pack fixed runs of 512 ticks ahead. At 8 million, sending the feed is then 13% of the exchange's thread, and matching and orders are half.
At first it packed only while four subscribers had credit. One that is behind often has none, which turned packing off in run 10. It now counts the log nodes that have ever connected.

**Workers of a lane.** Each is sent the lane's busy symbols again. With six a lane, a site's workers got 139 bytes for each tick of the feed at 1.6 million. With four of seven they got 141 at 4 million.
I had expected a third less, so that guess was wrong. What remains is 32 streams in place of 56, whose gain I did not measure.

**Heaps.** The serial collector grows the old generation only in a full collection. At the exchange that took 358 ms. Two seconds later the workers had the backlog of that stall, and took 324 to 608 ms for theirs.
With larger heaps from the start, none of the eight machines that I looked at had one. A cluster of two lanes starts as before, so it can still meet this.

**The witness.** Its one thread unpacked every log node's ticks, which was 81% of its time, most of it in looking up last prices. Each stream now has a thread, and the look-ups are made ahead.
Without North at 4 million, the main thread fell from 93% to 58%, and p50 from 92 ms to 25 (runs 9 and 12). The looking ahead was not measured by itself, and each stream's thread still takes about a quarter of a core.

**The filter.** A lane spent a third of its time filtering for workers that were behind. Looking up 64 symbols before copying took a tick from 5.8, 5.8 and 5.2 ns to 4.1, 3.4 and 4.4 when 15% are wanted, and from 6.0, 5.7 and 5.4 to 5.2, 4.3 and 4.9 for 70%.
Those are a loop's best times, in turn, on a busy machine. The exchange's walk of a book now reads one object for each order and not two, which was not measured.

**The audit.** It copied each lane's prepared segments too, up to 2 GB of zeros, and needed room for all lanes at once. Lanes now come in rounds. It copied 135 MB/s in pieces of 4 MiB, with its one network thread full.
Pieces are now 1 MiB. Run 12's 16 GB took about 7 minutes to copy, replay and judge, which is no clear gain.

## The second question

Runs 11 and 13 settled 0.5 s late, which is the age at which intents expire. That suggests a limit in taking orders, relieved by their expiry, and not one in sending ticks.
One machine cannot hold this mix at these rates. So the same 24 machines are asked: with the exchange's cost for each order cut, which thread is full at 6, 8 and 10 million?
Then, with the tap on its own thread and sized defaults: how far do four log nodes go, with both sites and with one? And how far do two?
Those runs found the exchange making ticks again for readers that were behind. With that mended, the same is asked again.
Last, on the same machines: what is the highest rate that the release holds for a minute, through a power cut, with its promises checked?

Runs 14 to 17 had a profiler and raised the rate in steps. Runs 18 to 20 are of the release, with default settings, for a minute, and North's power was cut 36 s into it. From run 15 on a site had eight workers. Only run 20 had its promises checked.

| Run | What was new | Result |
|---|---|---|
| 14 | Orders find their place by price level | Lag was level at 6 million, and grew at 8. The lanes that ran a tap were 83 to 97% busy, and the others 61 to 72%. A log node stopped for 265 ms to collect. |
| 15 | The tap's own thread, reused memory, sized defaults | **Collapsed from 6 million,** to a tenth of the rate. The exchange spent 74% of its thread making ticks again for readers that were behind. |
| 16 | The same, with North cut off | Median lag was 55 ms at 8 million and 180 ms at 10, where some lanes fell seconds behind. It also reached 1 s at 7. The exchange was 92% busy. |
| 17 | Other threads make ticks for such readers | No such collapse, but 0.5 s late from 6 million on. The exchange's host withheld 1 to 2.5 cores. |
| 18 | 8 million, seed 517529 | At least 1,910,266 intents expired. The exchange was 91% busy. After the cut, three of South's four log nodes fell behind for good, and the makers of ticks were full. |
| 19 | 6 million, seed 669694 | 3,487,509 expired. It was late even in the calm, while the exchange's host withheld 3.6 cores. |
| 20 | Run 19 again, with the roles dealt anew and the exchange on the fastest machine | 2,246 of 3,840,277 expired. **P7 and P9 broke.** |

Run 20 is a second try on chosen machines, which flatters it. Its p50 and p99 were 9.9 and 69 ms with both sites, and 21.6 and 39.5 without North. The exchange was 53% busy, and emitters changed sites 6,842 times.
Every expired intent was caused 27 to 29 s after the open, long before the cut. I did not find why. Between 28.4 and 28.5 s the exchange refused 402 orders as too late. The breach of P7 that the checker named is one of those, 601 ms old.
I do not know whether it was sent late or delayed on its way. The floor ran afterwards on five of North's machines, with 25 CPU seconds withheld from its exchange.

## What those changes did

Only the packing was timed by itself.

| Change | Why, and what is known |
|---|---|
| Price levels | An order walked its symbol's list. Linking is now under 3% of the exchange's thread. But the lag of 0.5 s came back in run 17, so my guess that orders were the limit was at best half right. |
| The tap's thread | Unpacking was 22% of one lane. With both sites at 8 million, lanes went from 61 to 97% busy (run 14, profiled) to 51 to 72% (run 18). |
| `MemoryTail` | A full batch is a little larger than a chunk, so each got an array of its own. Chunks of any size are now cut from the slabs. |
| Packing | In a loop on a busy machine, a tick took 17 and 19 ns in place of 25 and 24. Unpacking hardly changed. Unchecked access gained too little to keep. |
| Bits for a set of symbols | No gain in that loop, whose table fits the cache anyway. |
| Blocks of ticks | The exchange's thread reads them in place, and makes none for a reader that is behind. Run 18 shows that readers at different places can still fill the makers. |
| A symbol's prices side by side | No clear gain. Matching was still 41% of the thread in run 17, over half of that in waiting for memory. |
| Defaults | They are the values that had been set by hand, scaled by the number of log nodes. No others were tried. |

**On one machine.** I profiled `headroom.toml` with a quarter of its strategies, each with four times the symbols. The exchange's ten socket threads shared cores with the standbys, and 2.6 of them were waiting for one on average.
There is now one for each log node, which the lab gives a core, and 0.04 waited. Each figure is one run. The whole scenario was not run again.

## Matching on a second thread

`ExchangeBenchmark` plays the exchange's side of the aim alone. Its profile showed two costs in following ticks.

| Cost | Change |
|---|---|
| A matcher that is behind walked, for each tick, past all the orders that were newer than it. That was a fifth to a third of the thread on crowded cores, and grew with the lag. | `NewOrders` remembers what a walk found. Alone, at 4 million, it took the walks from 16% of the thread to 8%, in one noisy run each. |
| Each tick missed the cache for its symbol's prices | `TickScreen` follows long batches on another thread, and hands back the few ticks that reach an order. |

The makers also fetch their symbols ahead. That and the screen were not timed alone. At 10 million ticks and 100,000 orders a second, on 12 cores, in turn and with new seeds:

| | The thread's load in spans of 4 s, % | CPU seconds withheld |
|---|---|---|
| `c41ff935` | 90 to 96, 92 to 98, 93 to 98 | 11.4, 7.3, 0.9 |
| With all three changes | 67 to 71, 69 to 73, 66 to 73 | 4.6, 2.8, 10.5 |

Both sent the whole feed. On cores that other work filled, neither did.

**The stall of run 20** fits one stop of the exchange for about 0.52 s. That would put 0.1% of the orders above 464 ms, expire the 2,000 or so that its first ticks caused, and make the few hundred that were on their way too late.
This is worked out from the run's figures, since its evidence is gone, and names no cause. In 24 s of the benchmark at 6 million the heap grew by 5 MB a second and had no full collection, and a stop of 200 ms was not much amplified.
A pause by the host and a stall of the journal's disk remain.

The next run on separate machines should raise the rate from 6 to 10 million with every JVM's pauses logged. It has not been made.

## Left

- The product's own limit is not known.
- The gain from doubling the log nodes was not measured again.
- The stall of run 20, and its breach of P7, are not explained.
- Workers get about 130 bytes for each tick of the feed, so four log nodes each send nearly 400 MB/s at the aim. That is near these machines' limit.
- Each worker that is behind costs its lane another pass over the log. In run 5 some never caught up.
- On these links the witness is fed, and passes batches on, all the time.
