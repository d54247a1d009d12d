# No order could rest for the opening auction (US1, US2)

Found by a model that used the product as a new firm would.

**At a FIX venue.** `onOpen` comes after the venue's open, which is too late: Nasdaq takes market-on-open orders until 09:28. An order from an earlier timer was cancelled within 40 ms, because the gateway dooms whatever comes to rest in a closed market.

| Option | Why not |
|---|---|
| Open the day early. | `onOpen`, the day's limits and the feed would all start before the session. |
| Spare every order for the open while the market is closed. | One from `onClose` would rest through the venue's reset, which stops its login. |
| **Spare it from the dawn: `logon_before` ahead of the open, and after any reset.** | Chosen. The calendar had that moment already, for a venue that opens later than the others. |

The replicated state knows no calendar, so `Schedule` logs an `AwaitOpen` at the dawn. The same test spares the order when another venue's close ends the day meanwhile, which the script did not show. An order that was decided before the venue's last close is not spared, so a hedge that an outage held back cannot join the next day's auction.
With no calendar nothing changes, since the operator can open the market before the auction.

**In a backtest.** `--hours` only told the strategy the times. The day still ran from a file's first tick to its last, so the auctions were held at 04:00 and 19:59, and a true profit of 0 read as 3,000.
Moving only the auctions would have been the smaller change. But a cluster with that calendar gives a strategy no tick outside the hours, so the backtest would still have traded where the cluster cannot. The day now follows the hours. Other ticks only build the books, which are restated at the open, as the ITCH handler does.
A sample that covers only a part of a session keeps its old ends, since hours of timers on stale quotes would make false fills.

The harness and a shadow's venue take such an order from 30 minutes before the open too.

**Tests.** `CalendarTest` (two cases), `BacktestContractsTest.auctionsAreHeldAtTheHoursAndOtherTicksOnlyBuildTheBook`, the harness's `TermsTest` and `ShadowTest`.
