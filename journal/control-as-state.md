# Workers are told their standing, not the entries that made it

## Problem

Grants and lease confirmations must reach a worker in log order but ahead of its backlog of ticks. The worker or its log
node may restart at any moment, and the entries that it missed may have been trimmed.

## Options

| Option | What goes wrong |
|---|---|
| A second cursor on the log, filtered to control entries | It needs its own resume position, and a special case when that is trimmed |
| The log node sends each strategy's whole standing whenever it changes, and all of it on connect | About 100 small messages a second for each worker, because the agreed checkpoint moves |

## Choice

The second. The worker's behaviour is then a function of its latest standing: if it is named and cannot emit, it proposes
a release until the standing changes. No message needs to be delivered exactly once. Order still holds where it matters,
because a lease confirmation follows every standing that the log changed before it.

## A hole found on paper

With a one-way cut, a worker's renewals can reach the leader while nothing reaches the worker. It lags, is recalled, never
hears of the recall, and keeps its right for ever by renewing. Two cures were weighed. The worker could stop asking while
a renewal is unconfirmed, but then one lost proposal stops it for good. Instead the leader stops logging renewals from a
holder that has ignored a recall for a whole lease.

## Catching up without holding up others

A rebuilt replica may be minutes behind its neighbours. Rewinding their shared stream would stall them all, and a stream
for each strategy would multiply the log node's filtering by 50. So there are two streams. Replicas skip what they have
already seen, which makes the merge trivial: when the second stream draws level, the first subscribes again for both sets.
