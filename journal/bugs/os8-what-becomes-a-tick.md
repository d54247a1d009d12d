# OS8: an old print, and other entries that were misread

**Found by** a model that compared the gateway with FIX 4.4.

| Entry | Was | Is |
|---|---|---|
| A trade that is marked as late, out of sequence, off the book or at an average price (277, 828) | A tick. One print at 90 in a market at 100 stopped a group. | No tick |
| A quote that is not firm (276=I) or only indicative (1070=0) | The best bid | Left out, like a closed one |
| A change of a trade (279=1) that names none | Dropped | A new trade, from a venue that keeps one entry for the last |
| A change that names a trade | Dropped in silence | A correction, which gives no tick. The first raises an alarm. |
| A refresh that moves the bid past the old offer, and then the offer | Crossed for one tick | The side that makes way is told first, as in a snapshot. |

A flag on the tick would have kept an odd trade's volume. But a tick has no free bit, and every strategy would have to check it. The conditions are a list of what to leave out, since venues add codes of their own for ordinary trades.
Judging lateness by the entry's own time was rejected: a venue that gives that in local time would lose all its trades.

ITCH needs no such rule. Its trades are the exchange's own matches, it has no mark for a late report, and an execution that is not printable already gave no tick.

**Test.** In `FixMarketDataTest`: `onlyATradeThatWasJustMadeInTheMarketIsATick`, `refreshOfTheTop`, `aChangeOfTheLastTradeIsANewOneUnlessItNamesATrade` and `aRefreshShowsACrossedBookOnlyIfItLeavesOne`.

**Cost.** A strategy that sums volume misses those trades.
