# Trying a new jar beside a live strategy

A trial of the product as a new user found no way to see what a new jar would do, short of letting it trade. `replay` took no other jar, and logged ticks could not reach a backtest.

## Where a shadow runs

Only the last of these was built, so the others have reasons and no numbers.

| Option | Why not |
|---|---|
| A deployment with a flag, as in `deploy --shadow-of` | It would share the workers' threads and heap with live strategies, and only a flag would stand between its outbox and the venue. It also needs new entries and a rule of replay. |
| A process that subscribes to a log node as a worker does | The lane's thread would sort and send one more stream. |
| A process that reads the log's files | Chosen. It has no link on which to send, no node knows of it, and it is `replay --jar` with another reader. |

The price is that it must run on a log node's machine, shares that machine's disk and memory, and is not on the dashboard.

The replay's reader would not do for following. To learn the commit position it scans and syncs the newest segment, and it reads through the page cache, which the node's direct writes must then evict.
`LogTail` keeps its offset, reads directly, and holds a batch back until a later one names it committed. Neither reader's effect on live latency was measured.

## What it sees once the orders differ

The log's reports are of the live strategy's orders. Given to other code, the first that does not fit is a contradiction, and pauses it.

| Option | Why not |
|---|---|
| Stop at the first difference | Most releases are meant to differ, and one row says little. |
| Simulate all its orders | Real fills differ from simulated ones, so the very same jar would differ from the first fill on. |
| Copy the live state again after each difference | A copy of up to gigabytes for each order, which also wipes whatever the new code keeps. |
| Real reports for the orders that both have, and the backtest's matcher for the rest | Chosen. The same jar shows no difference, and another goes on trading. |

An order's ID holds its position in the log, and so do epochs and halts. Simulated reports therefore take no position: they are applied between two records. Only ordinals within one event can then differ, which `OrderPairs` maps.

An order moves to the matcher when only one side cancels or replaces it. The books do not keep all terms, so one that was open before the shadow started moves as a plain limit order.
