# Trying a new jar beside a live strategy

A trial of the product as a new user found no way to see what a new jar would do, short of letting it trade. `replay` took no other jar, and logged ticks could not reach a backtest.

## Where a shadow runs

Only the last of these was built, so the others have reasons and no numbers.

| Option | Why not |
|---|---|
| A deployment with a flag, as in `deploy --shadow-of` | It would share the workers' threads and heap with live strategies, and only a flag would stand between its outbox and the venue. It also needs new entries and a rule of replay. |
| A process that subscribes to a log node as a worker does | The lane's thread would sort and send one more stream. |
| A process that reads the log's files | Chosen. It has no link on which to send, no node knows of it, and it is `replay --jar` with another reader. |

The price is that it must run on a log node's machine, and shares that machine's disk and memory.

The replay's reader would not do for following. To learn the commit position it scans and syncs the newest segment, and it reads through the page cache, which the node's direct writes must then evict.
`LogTail` keeps its offset, reads directly, and holds a batch back until a later one names it committed. Neither reader's effect on live latency was measured.

## How the desks know of it

| Option | Why not |
|---|---|
| A desk runs shadows, which the API starts | A desk serves the kill switch. An untried jar and two copies of its state must not share that heap, and a desk need not be where the log's files are. |
| A desk reads a file that the shadow writes | Only one of the two desks would list it. |
| The shadow's standing goes into the log | A new entry each second, kept for good, for something that no replica needs. |
| The shadow tells both desks, once a second | Chosen. Each report is whole, so a desk stores nothing, and a shadow that dies shows as silent. |

So the API and the dashboard only watch. The shadow's process now holds an operator's credentials if it is given them, which the jar, checked as on a worker, cannot reach.

## What it sees once the orders differ

The log's reports are of the live strategy's orders. Given to other code, the first that does not fit is a contradiction, and pauses it.

| Option | Why not |
|---|---|
| Stop at the first difference | Most releases are meant to differ, and one row says little. |
| Simulate all its orders | Real fills differ from simulated ones, so the very same jar would differ from the first fill on. |
| Copy the live state again after each difference | A copy of up to gigabytes for each order, which also wipes whatever the new code keeps. |
| Real reports for the orders that both have, and the backtest's matcher for the rest | Chosen. The same jar shows no difference, and another goes on trading. |

An order's ID holds its position in the log, and so do epochs and halts. Simulated reports therefore take no position: they are applied between two records. Only ordinals within one event can then differ, which `OrderPairs` maps.

A trial with baskets on real nodes found two faults. The matcher took a leg that only the shadow had after 3 ms, so that leg stood alone when the real basket expired later. Such a leg now waits for the real outcome, and all behind it wait too, as at an emitter.
And no simulated order ever grew too old. The same trial showed that a shadow started at the end of the first node's files, even if that node was dead and another's went on.

An order moves to the matcher when only one side cancels or replaces it. The books do not keep all terms, so one that was open before the shadow started moves as a plain limit order.
