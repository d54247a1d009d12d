# Instruments: a multiplier, a scale, and changes with no restart

## The problem

Tried as a new user would, 2,000 contracts of an index future, worth $490 million, passed a limit of $10 million, and their profit was 50 times too small. Negative prices were refused, and Treasury prices had to be rescaled by hand.
A new symbol needed the exchange restarted, which expired 1,337 intents. No symbol could be renamed, and no strategy knew when the market would close.

None of the options that lost below was built. They were weighed by reading the code that each would touch.

## Prices

The tick has 40 bits of price and none to spare. Zero means a market order or no price throughout, and the replica's memory uses a price's sign to mark it old.

| Option | Why not, or why |
|---|---|
| A wider tick, with signed prices of 9 decimals | Every tick pays, and every stored format changes. |
| A sign within the 40 bits | Each use of 0 and of the sign needs a flag instead: in the matcher, the gateway, the trail and the hashed memory. |
| **Each instrument has its own last decimal, and perhaps an offset of 10^11** | Chosen. A stored price stays above 0. Matching, packing, average cost and profit only compare and subtract, so none of them changed. |

The cost is that each edge must convert: the strategy API, FIX, files, commands and output. A price shown in the wrong scale would look plausible, so the scale travels with the data where it can.
Books and open orders bring theirs from the replica, and the audit trail reads it from the logged deployments. A FIX report whose Symbol is unknown stops its login, if that venue has any scaled instrument.

The books stay in contracts times stored prices, and the multiplier is applied when they are read. So no rule of replay was needed: for a share every factor is exactly 1, and a deployment of shares has the bytes that it had.
A tick meets one more branch, on a final field that is null unless the strategy has a signed symbol.

At a price of 0, any quantity is worth nothing, and a band of 10% has no width. So limits count such a price as at least 100 ticks. That is a floor and no model of a spread's risk.

## Where the table lives

| Option | |
|---|---|
| In lane 0, as groups are | The gateway may run on a node without lane 0, and the exchange reads no log. Each would need a copy, and a change would be three writes. |
| **In the gateway's log, or beside the exchange's journal** | Chosen. One write decides, by a revision that must be the next. Deployments already carried their instruments, so an ordinary change tells each strategy. |

The second step can be cut short. So an instrument says what it is, and not what to do: a replica books a split because its new deployment has one that the old lacks. A repeat is then harmless, with no key.
The revision keeps a desk with an old copy from undoing a change. The price is a reload of each holder, and that a strategy whose `onReconfigure` throws holds the change up for all.

Listed symbols count down from the end of their venue's range, since the configured list can still grow at its end.

Reading the gateway showed a trap. A venue's refusal of one ticker ends the connection for market data, so one slip in `symbol add` would have stopped all prices for good, from the log. Such a refusal is now an alarm, and `delist` exists.

## Hours

A calendar in each deployment would go stale with the next holiday. The lane's leader logs the present or next session of each venue instead: before an open or a close, when one ends, and behind a deployment. A cluster with no calendar logs nothing.

## What the first runs on real processes found

- A manual order straight after a rename was refused, since the desk's copy of the table was up to a second old. Requests that name a symbol now ask the venue first.
- Restored strategies kept the old cluster's revisions, which were higher than the new table's. They would have ignored later changes as out of date. The desk now gives them its own.
- A desk was killed between the two steps of a split, and nobody repeated the command. The next day's books had 10 shares for 40, with no alert. Each desk now finishes a change that has stood still for 5 s.
- `split 1:40`, corrected to `40:1`, left 0 shares of 10, since the first had closed them as a fraction. A replica now remembers that fraction, its cost and its profit. Only naming the closed fractions in the answer would have left the operator to mend each by hand.

- After a rename, `export ticks` wrote one symbol under two tickers, which a backtest took for two symbols. `subscribe` took a delisted symbol.

## A split that no desk finishes

With both desks down from the first step until a calendar opened the day, strategies traded on unsplit books, with the status READY.

| Option | |
|---|---|
| The gateway opens no day until a desk has finished | One lost command would stop every strategy. |
| Halt the holders first, and lift that last | It needs no new format, but the books would still have to be mended by hand, and any `lift --all` would end it. |
| **The open carries the night's splits** | Chosen. The venue refuses a split once the day is open, so its open knows them all. A replica books those that its deployment lacks, before the day begins. |

A change that brings the split afterwards finds the day open, and books nothing, as before. So it counts once in either order, with nothing more to store.
If the books refuse it, as they do with an order waiting for the open, the strategy faults. A rename needs none of this, since orders go by number and the gateway has the ticker.

## The examples ignored splits

On real nodes, `TargetBook` held 101 shares over a split of 4 for 1, and sold 303 of its 404 at the next open. No example had an `onSplit`. It now drops that symbol's target: multiplying it would be wrong for one that research had already sent in new shares.
`BasketTrader` converts what it has yet to make up. `SkewMaker` forgets its quotes at each close, since in a backtest it paired a new ask with yesterday's bid and sold through the market. `SplitTest` holds all three.

## Times

No run could tell the two commits apart, and none was quiet enough to show a few percent. A backtest played 12 million ticks of shares with no orders, before and after in turn, in millions a second:

| Machine | Before | After |
|---|---|---|
| One whose host was overloaded | 6.5, 6.7, 5.2 | 7.3, 5.1, 4.8 |
| A shared one, at a load of about 25 | 7.2, 6.9, 9.3, 7.5, 11.2, 10.9, 9.6 | 8.0, 5.9, 8.6, 9.0, 9.1, 10.1, 10.0 |

On the first, `open.toml` failed all three runs of both commits, with 385 to 1,167 s withheld. Before, 21,664, 10,049 and 1,936 intents expired, and after, 17,104, 47 and 4,424. That says nothing of the change.

On the shared machine, a rename for 301 strategies took 7.1 s and a split 3.5 s, once each.
