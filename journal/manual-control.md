# Manual control

**Problem.** In a user's trial the only way to close a position was to replace the strategy's class, which dropped its state, and the pause then denied the order. No desk would sign that off.

## Who runs a flatten

| Option | Why, or why not |
|---|---|
| The desk reads the positions and sends single orders | Not built. A fill between the read and the order overshoots, two operators close twice, and it dies with its desk. |
| A built-in strategy takes the code's place | Not built. It loses state, and needs a change to succeed when the strategy is at its worst. |
| **The replica, at clock entries** | Chosen. It knows at each position of the log what is held and what is unanswered. It sends only where nothing is open, so overshoot needs no arithmetic. A standby has the same state, so failover needs no code. |

The leader logs an ordinary pause before it, so status, backups and stale resumes needed no change. The desk learns every result by asking a replica, as it does for [signals](signals.md).

## Decisions

- **Limit orders, not market orders.** A market order in a thin book has no floor, and slices that each follow the price have none either. Hence 1% for an order and 5% in all. An old price is still a safe limit: at worst nothing fills.
- **A halt binds manual orders.** A kill switch with an exception is none. The price is one more command.
- **No limit is waived.** `max_net` denies closing one side of a hedged book, so the order is halved until it fits, and the sides go down in turns.
- **It never wakes up.** One that went on after a lifting or the next open would trade when nobody is looking.
- **Manual orders have a table of their own.** A flag in the strategy's table would need a filter on every scan, and a full table would block the flatten. It costs up to 10 KB a replica, and a word a symbol.
- **One callback, `onPositionsChanged`, and no events.** Fills of unknown orders break strategies that hedge each fill, and could push real ones out of a faulted strategy's queue.
- **`adjust` is a trade at the last price,** so it moves no profit unless a price is given. Its sign is required, since `AAPL=100` reads as a total.

## Wrong guesses

- **100 keys in the replica seemed plenty for people.** A script of 120 adjustments, run twice, booked all 120 twice: each repeat pushed out the next key. Keys moved to the lane's state, where they cost only when used, and a new one is refused rather than one of the last hour forgotten.
- **Immediate orders seemed enough.** In an audit run, 6 of 13 symbols stayed open: another strategy of the firm held the best bid, and self-trade prevention cancelled every order. A blocked flatten now rests at its own side for 0.5 s between tries.
  Against a strategy that always outbids the market, 3,200 shares then closed in under 3.5 s, by 4 resting orders among 9 blocked ones.

## Figures

By the command, with its start of about 0.8 s, once each on a busy machine: a group of 300 strategies was flat in 2.1 s, and one strategy with 2,000 positions in 2.8 s. `reconcile` took 1.0 s for 3 rows and 3.0 s for 200,000.

## Files

Of 72 variants of a broker's file, 67 gave the same result. A code fence, a row of units, `1.300` between semicolons and an empty file were refused. A file with only its header means that nothing is held.

**Tests.** `ManualTest`, `ManualKeysTest`, `BrokerFileTest`, `ManualScriptsTest` with planted breaches, the simulator's fault "manual control", `ManualControlTest` (real processes and a browser) and `FixClusterTest`.
