# A strategy that falls behind

**The problem (F4, EM25).** Every tick was replayed in order, and a fill waited behind them. At three times a worker's capacity for 10 s, 95% of the costly strategies' intents expired,
hedges waited 10 to 12 s, and their quotes rested on old prices all that time.

## Pulling its quotes

A fault and a silent feed cancel through the outbox, at a log position. A late replica gets there too late. A halt and a suspension ask the venue directly, so lateness does too, in the class that did it for a suspension.

- **Who asks.** Only the holder of the right, under a valid lease. A late standby says nothing of the emitter.
- **Which orders.** The venue picks them. The worker could name them, but a twin that takes over 8 s behind does not know the dead emitter's orders.
  Hedges stay, since the strategy could not place them again for seconds. Linked legs go: a venue cannot tell a first leg from a quote, and sparing only the later ones would leave half a pair.
- **When.** "Behind" means that its orders expire, so the age limit is the one setting. It is at least 0.5 s, since log time stands that long before a feed counts as silent. A fixed 0.75 s would never have pulled for a strategy that stays 0.6 s behind.

## Skipping ticks

| Option | Verdict |
|---|---|
| The leader leaves ticks out of the log | Not built. Other strategies want them. |
| An entry that skips a stretch before it | Not built. It would end any lag at once. But a replica may have passed the stretch, so both must first promise to stop, also across a restart. Every replay would need to read ahead, and a committed tick would no longer fix its intents (P1). |
| Skip everything until level, then deliver the latest | Not built. The lag would swing up to 300 ms for the whole overload, and one entry could cost 15,000 callbacks. |
| The latest prices at a fixed interval | Not built. In the stress case 100 ms leaves about 1,120 ticks a second, against a capacity of 1,100. No one interval suits 40 symbols and 5,000. |
| A logged ration of ticks a second, from its own position on | Chosen. The work no longer depends on the feed, and replay, snapshots and the checker needed no change. |

The price of looking only forward is that the ticks before the entry are all delivered. So the decision must come early: 75 ms of lag, looked for every 50 ms.
It does not help a replica that starts minutes behind. The held ticks take 80 bytes a symbol in every replica, since the layout is fixed before the code runs.

**Standbys fall behind first,** since they get only what emitters leave. Going by the emitter alone would leave them a whole overload behind, and going by either would let one sick worker blind a strategy.
So a late standby logs that, and the emitter's worker heeds it only if some replica of its own is late too.

**No term for operators.** Whether a missed tick is harmless depends on the code: a sum of volumes would go wrong unsaid. An author who wants to leave the choice open declares it behind a parameter, which can be changed live.

**A wrong first form.** Rises of 5%, 10%, 15% and so on took over 4 s to undo a deep cut, which a simulator test caught. They now grow with their square.

## The others

Late strategies that take every tick get their turns last, once they have read the last fills of their quotes.
At first that put them on the threads that give way to the whole machine. On a busy machine 140 of them then got next to no time. Now the ordinary threads run them when nothing else waits, and the others help, so every core is used.

Serving the least late first would let some trade again sooner. It was not built: those that starve would block the streams that they share.

## Numbers

The load of `scenarios/speed/overload.toml`, with a 40 ms timeout, on 32 cores. One run each, and the host withheld 266 to 384 s of CPU time in each, so they are rough.

| Market makers | Overload | Their intents that expired in it | Longest hedge or cancel | Cheap neighbours' p99 | Afterwards |
|---|---|---|---|---|---|
| Before (`5f80e921`) | 10 s | 83% | 28.9 s | 33 ms | Still expiring after 20 s |
| Take every tick | 10 s | **94%** | 8.8 s | **60 ms** | All trading after 16 s, with standbys still behind |
| Skip ticks | 20 s | none | 0.50 s | 40 ms | READY at once |

Before, a few late strategies kept the cores and traded on, while the rest waited longer. Now they share the wait, so more expire and hedges go sooner.
In the third run 69% of the deliveries were skipped, the market makers' p99 was 81 ms after the first 2 s, and 45 rights moved during the overload.
With 100 that skip beside 100 that do not, the first lost no intent in the overload, and their hedges waited 354 ms at most.
On a machine with a load average above 100, where each worker got one or two of its three cores, the third case let 393 intents expire in its first two seconds, and a hedge waited 1.4 s.

Two more runs had two cores a worker, on a shared machine:

- At 1.5 times the capacity, with North killed after 6 s, nothing expired and no hedge waited over 485 ms. The last ration ended 0.9 s after the load fell. **168 rights moved** in the overload's first 4 s.
- At three times, with callbacks of 64 µs, nothing expired in the overload, but **the last ration ended 5.2 s after the load fell**. Cold code had put them on rations from the open on, and 148 intents expired then.

Through the FIX gateway, with a feed of three times what one core can do, a strategy's eight quotes were cancelled at the venue 0.94 s after the load rose. Its neighbour that skips had a longest hedge or cancel of 0.51 s.

**Tests.** `LateStrategyTest`, `SkippedTicksTest`, `CancelScopeTest`, `OrdersTest.pullingQuotesLeavesHedgesAndTheEpoch`, and the fault `overload` in a third of the simulator's seeds.
