# Reduce-only, and finding a pair's lone leg

## Reduce-only

It is one log entry with a name or `*`, like a halt, and not a change of each strategy. So the whole firm takes one commit a lane, and a strategy that is deployed later is covered.
Unlike a halt it is not latched ahead of the log: whether an order shrinks a position is decided in replicated state.

An order passes if it fits in the position together with all that works on its side. A replace counts in full beside its old quantity, as it does for the position limit, because the old order can fill
before the new one takes its place. That denies repricing an order that closes the whole position. The looser rule could turn 100 long into 99 short.

The simulator's check adds up the log's fills itself. Seeds 28 to 200 had 45 spells of reduce-only, and 273 checks of an order saved under it.

## Uneven groups

| Where to find them | Verdict |
|---|---|
| In the audit trail, at the desk | It needs a scan of the day's orders, and a leg loses its link in the outbox once the first is taken. |
| Note only a later leg that is cancelled unsent | It misses a leg that is rejected, or that ends unfilled. |
| **A table of legs in each replica** | It survives failover and restarts, and comes with the positions from one log position. It costs 56 bytes for each order that may be open: 59 KB by default. |

A sound pair trader leaves groups uneven all day, and hedges them itself. A list that only grew would hide the seven that matter. So the strategy's later fills even groups out, oldest first.
The attribution is a guess: an unrelated fill in the same symbol and direction counts too. But it offsets the same exposure.

## Log lines, gauges and dumps

A strategy can write lines and gauges but never read them, so they can differ between twins and stay outside the hash. A line keeps its constant text and two numbers, and is formatted when it is read.
A dump reads at most 65,536 cells for a request, since the strategy waits meanwhile. A whole dump of 2 GB at one position is left to `replay`.

## Names

Names must be there in `declare`, before any entry is replayed, so they are in the deployment. As one record a symbol they would take about 24 bytes, in every change and in the lane's summary.
They are one string, with runs of equal sizes.
