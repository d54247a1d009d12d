# Withdrawals in single file

After both log nodes and the FIX venue had restarted together, intents went on expiring for seconds although a login was open (`python3 -m tools.audit run --fix --itch --operated 990125..990125`).

## Where the time went

One run on 12 cores, whose last fault ended at 12.3 s:

| Until | What |
|---|---|
| 16.1 s | Six JVMs started at once, and the last gateway listened. |
| 17.3 s | The log recovered and a login opened. |
| 19.2 s | The strategies made about 4,000 intents a second in place of 800. Most arrived, 0.4 s old. |
| 21.7 s | Nearly all expired. The gateway's thread was 30% busy, and wrote up to 670 Heartbeats in a quarter of a second, but hardly an order. |
| 26.5 s | The scenario's own operators had halted everything, and then allowed only reductions. The audit's time to resume includes that. |

The first guess, that a cold gateway lacked the speed, was wrong. The Heartbeats gave it away: each takes the number of a withdrawn order.

## The cause

An order that is too old at the write must be committed as dead before its number is filled, and the connection writes nothing meanwhile. It withdrew one strategy's orders for each commit.
With 20 strategies and commits of 50 ms, the queue's tail waited a second, so it was too old in its turn. Each withdrawal also costs an epoch, whose emitter then sends its whole outbox into the same queue.
With 400 strategies, commits of 2 ms would do the same.

## The fix

| Option | Verdict |
|---|---|
| Withdraw all that is too old in one commit | Not enough. A backlog's ages are spread, so the next orders run out during that commit. |
| **Also withdraw what will be too old within twice the time of the last withdrawal** | Chosen. Those orders could hardly have been written. A lone withdrawal takes nothing else with it, and the log's format is unchanged. |

`WithdrawalTest` has both cases.
