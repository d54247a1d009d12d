# A burst of cancels froze both gateways

Found by a model that raised the load at a FIX venue until something broke (F1).

**How it showed.** 400 strategies cancelled 40,000 quotes on one trade. Both gateways stood still for 6 to 14 s, their logins dropped, and `halt --cancel-orders` failed. Both sites apply the same log, so a failover could not help.

**Causes.** There were three, and each was enough.

1. For each intent, `StuckChanges.staysPending` and `Login.mayLoseOneBefore` walked all unanswered requests. A reading of the whole state found seven more such walks: the search by the venue's OrderID, the vanished orders, the overdue requests, the gateway's own requests, a track's newest order, its refusals, and the pruning of legs.
2. A member proposed each intent as it came. Pulses, echoes and halts then stood behind the burst in the log, so the sites evicted each other.
3. An echo that had waited behind the gateway's own requests made a login look slow, and its holder gave it up.

**Fix.** Each walk became an index, or a bounded step for each pulse. The indexes give the same answers, so they need no version. [The intake](../holding-back-a-burst.md) answers the second cause, and `Congestion` the third.

**What it costs.** A login that carries over about 1,000 requests a second, and never drains, is no longer given up for a slow way alone. From the holder, a slow way and a queue look the same. It is still given up when it falls silent.

**Tests.** `BurstTest` and `LargeBookTest`.

**On real processes,** with 11 cores for each cluster and three runs each, before the sweeps were added:

| Load | Longest silence of a strategy | Before |
|---|---|---|
| 40,000 cancels | 2.3 to 3.0 s | 6.6 to over 14 s |
| 40,000 replaces | 0.5 to 0.9 s | A login dropped, even with the first cause mended |
| A halt in a surge of 30,000 a second | Confirmed, with exit code 0 | Failed in the one run |

200,000 cancels took 19 s in two later runs, on a host that withheld about 15% of the CPU time, and lost nothing. What is left is the gateway's speed, since a strategy's next order waits behind its own cancels.
