# Wrong orders and wrong books

| Fault | Root | Why the tests missed it |
|---|---|---|
| B1: symbols reordered | `deploy` sorted them, and a backtest used the file's ranks. | The tests named symbols in the feed's order, and the harness was right. |
| B2: a limit passed 80 times over | One last price stood for both sides. | The rig published only trades, and the generated market's spread is one or two cents. |
| B4: a late strategy opens in the morning | The repeated open was its only source of time. | The examples send nothing from `onOpen`, and wanted the morning's time for their schedules. |
| B5: `set-positions` doubles, and books profit | The old position was taken out as a trade, and fills were never split by day. | The test compared total profit, which was right, on one day. |
| B6: cost overflows | Unchecked products. | No test went near 2^63. |
| B8: a misspelt parameter; `retire` strands shares | Each read has a default, so nothing knew the names. `retire` never looked. | A test retired a strategy that held 300 shares, and expected it. |
| A8: a fault's trace is shown nowhere | It cannot be hashed, so it was dropped. | Tests asked only for the fault's text. |

## Orders before the first tick

B2 wants an order that cannot be valued denied. B4 wants a buy from `onOpen` sent, and no tick has come by then.

- Denying everything needs starting quotes in the log. A new leader has none, and nobody has any at the first open.
- Holding the intent until a tick comes would block the outbox, which is sent in order.
- First chosen: a sale or a market order is denied, and a limit buy passes if it is worth no more than the band lets the largest order overpay. By default that was 1,000,000,
  so one share at fifty times its price still passed. The test had asserted exactly that.
- Now: a strategy that is deployed during the day [waits for its prices](../changing-a-fleet-at-the-peak.md#a-late-start), so B4 needs no exception. Every order with no price is denied,
  but for a limit buy under the widest band, where the operator has given the check up.

The cost: at a strategy's first open, if it was deployed before it, an order from `onOpen` is denied. So is a hedge in a symbol that has never ticked. Eight of our own tests sold such a symbol, and four bought one.

## Replacing the day's first position

Average cost depends on the order of the fills, and a replica cannot keep them all.

| Option | Result |
|---|---|
| Keep realized profit, and let the cost take the difference | Type 100 at 5 for 50, sell 50 at 60, correct it: the rest shows a cost of 95 a share. |
| Keep the day's totals bought and sold | Setting nothing changes the realized profit of buy, sell, buy. |
| **A second book of today's fills alone** | Exact if the typed position is zero, or the fills all go one way. |

A corrected price with the same quantity is exact too, since the replica keeps the fraction of the first cost that has been released. For another quantity with fills both ways, the total
is right and the split between realized and unrealized is that of matching today's fills first.

Two things showed only on thinking through day 2. The same typed positions are a new fact each day, so the change has an action of its own, and never "needs no change". And an operator
types the book before the open, when "today" is still yesterday, so while the market is closed no fills are added.

## Money

`cost % size * closed` overflowed too, from about 3 × 10^9 shares, far below the reported case. A cost of 128 bits would have been exact, but the API returns `long`, and realized profit can
overflow as well. So an order is denied if its position's cost would not fit. A fill that overflows all the same, at a price far from the quote, faults the strategy and leaves the amount at the range's end.
Sums over symbols and a backtest's equity are doubles, and one holding's profit is a `BigInteger`.

## Parameters

A strategy may read a parameter first in a late callback, so "not read by `declare`" would refuse sound code. A name is known if it was read at the start, or the bytecode spells it, whole or
as a joined string. The first version passed `lots` for `lot`, because the test's strategy had a data set named `lots`. Constants that go straight to `Setup` no longer count.
