# A fill in the opening auction counted to yesterday (DK4, DK5, DK9)

**Found by** a model testing the operator's tools on real processes, with a broker whose auction matched two seconds before the calendar's open.

**How it showed.** A flat strategy bought 5,000 shares at 95 after a close at 100. Its day began with a loss of 25,000, and its group was stopped. `set-positions` dropped such a fill. The exports put the order on day 2 and its fill on day 1, and the stream gave it the shares from before the night's split.

**Cause.** Only the open began a day. Each reader judged a fill by a time, in its own way.

**Fix.** `Order.isForOpenAfter` says that an order, and so each of its fills, belongs to the day after the last close. The first such fill begins its symbol's day in the books (`Rule.AUCTION_BEGINS_THE_DAY`), and the open leaves that symbol alone. Until the open, the day's profit stays that of the day that has closed, in the replica and in the log node's live figures. A split that comes after the fill converts only the shares with which the day began. The exports and the stream read a fill's day from `DayIndex.dayOf`, as they do its order's.

**Options,** weighed by reading:

| Option | Against |
|---|---|
| Hold the fill back until the open. | The strategy could not hedge it, and `positions` would be wrong meanwhile. |
| Begin the day of all symbols at the first such fill. | Groups sum profits by the lane's day, which has not changed yet. |
| Keep early fills apart, and book them again at the open. | A third set of costs beside the day's and the whole. |

**Cost.** Two words for each symbol of a replica. A strategy cannot change lanes between such a fill and the open.

**Tests.** `FirmsDaysTest` plays seeded nights with auctions, splits before and after them, and settings. `ExportedOrdersTest.aFillInAnAuctionBeforeTheOpenIsOfTheComingDay` covers the rows.
