# A replica's state, and the cost of a delivery

## The problem

The reference load hands about 18,000,000 ticks a second to strategies at each site, on 8 threads: 444 ns for each
delivery, with everything else a worker does included. Each delivery must also be undoable, and leave a hash that the
twin can compare though it filters the log differently, shares a replayer with other strategies, or resumed from a
snapshot.

## What was chosen

- **Everything that replicates lives in the strategy's one `Memory`**: outbox, open orders, positions, timers, epochs,
  fault text. A snapshot needs no serializer, and one rollback discards an event's writes and its intents together.
- **Log time is the one exception.** It changes at every delivery, so it is a field, written to memory when someone asks
  for the hash or the memory. It moves only with entries that concern the replica, so filtering cannot change it.
- **The position is not state.** Replicas read it from a cursor that they share, so a tick costs nothing for a strategy
  that does not get it, and a snapshot inside a run of ticks still has an exact position.
- **The next ordinal is derived** from the last saved ID. Several timers, or several legs' outcomes, in one entry share
  the ordinals with no counter to reset.
- **The outbox and the open orders are sorted rings** that close a gap by moving the shorter side. Outcomes mostly come
  in order, which moves nothing. Leaving holes would have let one unanswered intent use up the ring, and a hash table
  would have needed a second structure to give log order. Neither was built.
- **Reports are booked first, outside the strategy's transaction.** A cancelled group leaves whole before any callback, or
  a pairs strategy would see one leg and hedge it.
- **Fills are not deduplicated by report number here.** The log holds each once and a replica skips positions that it has
  seen. A second filter would hide a mistake in sequencing from the checker.

## Figures

`DeliveryBenchmark` (in the examples' tests): 50 example strategies of 41 symbols, loaded from a jar, on one thread; Zipf
ticks, 3.0 deliveries each; 100 passes of 300,000 deliveries. AMD EPYC virtual machine, JDK 17. Other builds were running
(load average 14 to 57 on 32 cores), so the best pass says more than the median. Ranges are over the runs.

| Variant | Model | Runs | Best pass, ns a delivery | Median pass |
|---|---|---|---|---|
| As built | 4 KB | 3 | 55 to 98 | 63 to 105 |
| Time written to memory at each delivery | 4 KB | 3 | 60 to 62 | 66 to 69 |
| As built | 8 MB | 5 | 349 to 399 | 422 to 543 |
| As built, huge pages (`glibc.malloc.hugetlb=1`) | 8 MB | 2 | 266 to 273 | 383 to 385 |
| The same, and a heap of huge pages | 8 MB | 2 | 265 to 282 | 402 to 416 |

## A wrong guess

The layout was designed to touch few cache lines, on the guess that the runtime would be most of a delivery and that the
model's one random word would add about 100 ns. The runtime and the strategy's logic together take about 55 ns, and
keeping the time out of memory saves about 5 of what it would be. The random word adds 300 ns, or 210 with huge pages,
which workers therefore use. The remaining cost is a wait for main memory, so more threads help and a leaner runtime
would not help much.

The examples could hide that wait by choosing their words ahead and reading several at once. That was not done: a real
model's address depends on the tick, and the load would no longer be the one that the scenarios describe. The runtime can
look ahead in the ticks instead: see [prefetch-hints.md](prefetch-hints.md).
