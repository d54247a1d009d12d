# The lab's ITCH has real books

**The problem.** The lab's feed had one order for each quote, sent jumbo frames, and ran on one thread. A handler has far more to do with real books. So the lab flattered the product, and could not have sent 10 million messages a second either.

## Books that change no tick

The FIX venue matches against the same market, so the feed must still give exactly that market's ticks. One order stays at each best price, and the others rest behind it.

| Where deep orders rest | Outcome |
|---|---|
| Beyond all prices of the day | Rejected: a recording's range is not known in advance, and no real book has a hole behind its top. |
| Up to 500 cents behind, mostly near, and moved before a quote reaches them | Chosen. The moves count toward `deep_ratio`. At 10 million ticks a second and a ratio of 0, they added 0.4%. |

A side's orders grow with the square root of its ticks. A deep message follows a tick of the same side, so busy symbols get most. Four in five changes are a delete with an add.
A side's orders change in turn, which spares the lab's cache. So each dies old, and most real orders die young: this is harder on a handler than a real feed.

## Threads

A send on loopback takes about 4 µs, and a packet of 1,400 bytes holds about 40 messages. Four lines at 10 million messages a second therefore need four to six cores for the sends alone.
The market is known in advance, so a feed's writer packs packets 100 ms ahead into a ring, and needs no core of its own. One, two or four threads send straight from the ring when each packet is due. Sharing the handler's store of messages was rejected, since five threads would take its lock for each packet.

`MoldFeedBenchmark` plays 8,000 symbols and a million orders on four feeds, against sockets that only count. These are three runs of 10 s on an idle machine of 32 cores, at 10 million messages a second. No thread had a core of its own.

| Ticks a second, `deep_ratio` | Threads for a feed's lines | Busiest of those | Busiest writer | Over 1 ms late | Latest |
|---|---|---|---|---|---|
| 2 million, 0.8 | 2 | 83 to 85% | 42 to 45% | 1.3 to 2.6% | 29 ms |
| 10 million, 0 | 2 | 96 to 100% | 74 to 80% | 14 to 32% | 218 ms |
| 2 million, 0.8 | 4 | 57 to 59% | 45 to 51% | 0.6 to 1.3% | 38 ms |
| 10 million, 0 | 4 | 66 to 67% | 83 to 98% | 1.3%, 1.4% and 21% | 276 ms |

Every run delivered its rate. The host withheld about 0.1 s of CPU time from each run with two threads, and 2 to 4 s from each with four.

The first guess, 7.5 million messages for a thread, left too little slack: the feed with the busiest symbol carries a third of all messages, and not a quarter.

Each writer draws every tick of the market to find its own, so that cost does not shrink with more feeds. At 10 million ticks a second it leaves too little room, and one run of three fell behind by it. The cure would be to draw only the symbol of another feed's tick, and not its price. One line tops out at about 7 million messages a second.

## What a handler costs

With a million orders, 200,000 ticks a second and a `deep_ratio` of 0.6, a handler spent 1,000 to 1,400 ns on each message, with its sockets. All promises held in three runs, and no message left the lab over 0.4 ms late.

At a FIX venue with 10,000 symbols, a million orders and 200,000 messages a second, each log node was killed in turn. Each took the other's books, and all promises held in three runs. The orders' p50 over those whole runs was 8 to 10 ms, and 32 to 68 of 6,000 intents expired while they had no way out.
