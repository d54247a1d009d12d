# A faster feed handler

## The problem

At 2 million ticks a second the handler spent 450 ns on each message, and the whole FIX path collapsed behind it. `FeedBenchmark` had promised 4 million a second, but it has no sockets, and most of its orders end young.

A profile of the running cluster showed that the 450 ns were not those of a sound handler. It had fallen behind once, and its sockets had overflowed. It then spent its time on repairs, and on the hash maps of partial books.
So there were three causes: slow books, sockets that waited for the books, and code that was not yet optimised.

## How it was measured

Unless a figure says otherwise, it is from a machine of 32 cores with a load of 30 to 90. The former `FeedBenchmark` ran there at 1.6 to 2.2 million messages a second, against 4.0 on an idle machine.
Separate runs differed by half. So variants were loaded into one JVM, with a log node's options, and took turns of 2,000 packets on one core. They played the lab's flow at 8,000 symbols.

`tools/speed/handler.py` plays that flow through real sockets and TLS.

## The roofline

| One access to an array, ns | 1 MB | 8 MB | 64 MB |
|---|---|---|---|
| Each waits for the last | 12 | 145 | 178 |
| 40 at once | 2 | 12 | 18 |

So whatever misses the second cache costs a trip to memory. An order and its ladder are two overlapped misses, or 37 ns. The kernel takes about 2 µs for each datagram, which is 100 ns a message on two lines. The floor on that machine is thus about 140 ns.

## The books

| ns a message, without sockets | A million orders, all messages ticks | A million orders, one in five a tick | Only the best orders |
|---|---|---|---|
| Before | 599 | 603 | 245 |
| Flat ladders, a large ring and small tables | 249 | 281 | 262 |
| Also the symbol in the ladder's line, and 64 notes for 32 | 238 | 281 | 246 |

- **Ladders.** The first three levels of a side lie in one cache line. A replace of the best order used to pull the next level up and push it back, which applied all deferred changes each time. Deeper changes are noted in a flat array, 8 bytes each, and an empty level keeps its place.
- **Orders.** The ring has 256 slots for each symbol, up to 2 million, so few orders ever reach a table. There are 128 tables, which grow at different loads, since one table stopped the thread whenever it doubled.

These were made together, and their gains were not told apart, except for the ring's size:

| Slots of the ring | One in five a tick | Only the best orders |
|---|---|---|
| 2 million | 228 | 176 and 182 |
| 131,072 | 315 | 177 and 202 |
| 16,384 | 340 | 209 and 230 |

The guess that a small ring would suit books without depth was wrong. Fetching only the side that a message changes, with a tighter loop to encode ticks, then gave 8% for those books (203 to 186 ns), and nothing for deep ones. So books without depth are no faster than before.

Forcing all of the books' methods inline was slower, in the one run that compared it. The default collector and compiler options were about a fifth faster than a log node's.

## The sockets

A round applies at most 4,096 messages, and reads up to 1,024 datagrams of each socket. The rest wait in memory, up to 192 MB, where they used to wait in 4 MB of the kernel's.
A handler that is only busy goes on serving, since a burst makes both sites busy. It yields if the other site is 100 ms further.

Only a round's first datagram goes through Netty, and plain reads take the others. Waiting packets lie in a sorted ring, and no longer in a tree. Neither gain could be measured through the noise.
A thread for the sockets would take about a third of the work. It was not built, since every tick would wait for a wake-up, and several feeds already divide the work.

## The compiler

The decoder still ran in the quick compiler's code 11 s after its warm-up. A tight warm-up profiles a method in the interpreter while the method waits for the quick compiler, which then gives it tier 2. The optimising compiler prefers every method of tier 3, and a starting node always has some.

| One run each | Log lines of tier 2 | The decoder is optimised after |
|---|---|---|
| As it was | 423 | 11.3 s |
| A high `Tier0ProfilingStartPercentage` | 276 | 8.9 s |
| **`-XX:-ProfileInterpreter`** | 24 | 0.6 s |

## The lab

Its packets left in turns of 250 µs, against the direct path's 100. A packet now leaves when it is full, or after 100 µs.

## Where it stands

With sockets and a million orders, the handler took 2.8 and 2.0 million messages a second in the two flows, at a load of about 80. It had taken 1.6 and 2.3 million at a lighter load, so those runs prove little.
In a lab cluster on 11 crowded cores, South's handler kept up with 2 million ticks a second, at 377 ns each.
But in three whole runs of `open.toml` through FIX at `cdd3d2c9`, the handler was still 93 to 99% busy at 2 million, with 400 to 490 ns a message. The host withheld 77 to 461 s from them.
The quietest held every promise, with a p50 of 37 ms, of which 21 lay before the leader. The other two let 12,000 and 20,000 intents expire.
That flow has only best orders, which the new books do not speed up. A profile of that cluster on a quiet machine is the next step, and then a thread for the sockets or fewer sends to the lanes.

The kernel is about a quarter of the thread, and the overlapped misses a fifth. The rest is spread thinly over decoding, bounds checks and the collector's barriers.
