# Market data: a test of the new fixes

The scripts that it names are not kept here. It describes its own time; [the state of each find](../bug-round-of-0-7.md) may have changed.

BF1 to BF7 were shown on six unchanged processes at `1d7ed23cb`. Each showed in its one run, and its control passed in one run. There was no time to repeat them.
What is said of the released code is from reading it. The script is `feeds.py CASE`, and `CONTROL=1` leaves the trigger out.
The later fixes were only read.

| ID | Case | What happens | Promise | Cause | Control | State |
|---|---|---|---|---|---|---|
| BF1 | `refused` | A FIX venue ends one of two subscriptions, and grants the retry. 99 trades were missed with no gap. KN13's fix brought this. | I1 | `FixMarketData.survives` only emptied the quotes. | The venue hangs up too. | Fix in `c514c4f07` and `8f356aef2` |
| BF2 | `native` | The thread of a vendor's library with a native part throws once. Neither site has the feed again, and the status is `READY`. | X325 | Each restart of the handler made a new class loader. | No native part | Fix in `c514c4f07` |
| BF3 | `slow` | A snapshot comes 1.5 s after a reconnection, and its last trade is heard twice. MD7's fix brought this. | I1 | `RepeatedTrades` doubted for only 1 s. | 0.3 s | Fix in `0dc9ad7f2` |
| BF4 | `heir` | With `one_connection`, the other site takes over, and the last trade is heard twice. | I1 | The heir knew of no earlier trade. | Both sites are connected. | Fix in `0dc9ad7f2` |
| BF5 | `gathered` | No fault. A source sends gathered quotes to the sites in turns. 13 changes brought 4 gaps. MD5's fix brought this. | X332 | `Arrears` forgot the usual wait after 2.5 s. | Both sites at once | Fix in `0dc9ad7f2`. The first long wait still costs a gap. |
| BF6 | `split` | After a split and a reconnection, a vendor's cached quote from yesterday stands as today's. | N2 | `TickRecorder.add` ignored the quote's own time. | No reconnection | Fix in `0dc9ad7f2` |
| BF7 | `single` | With `one_connection`, only North reaches the source. Maintenance calls it safe to stop, and the stop ends the feed. | C11 | `MaintenanceCover.checkFeeds` takes a twin with no lines for sound. | Without `one_connection` it refuses. | Open |
| BF8 | `lagging` | **From reading `0dc9ad7f2`; the case has not been run.** A venue's MDEntryTime lags by hours, and one trade is dated by SendingTime. After the next loss, that symbol's trades are dropped for those hours, with up to ten gaps a second. | MD7's outcome | `RepeatedTrades.mayBeOld` drops without end whatever is older than the symbol's latest trade. | Every trade has an MDEntryTime. | Open |

## What held

- A cluster built from the sources of `cef51b42`, with ITCH, a firm's own feed and FIX data, upgraded node by node, finalized, and gained a feed above the others (`upgrade.py`, one run).
  Of about 23,000 trades none came twice or was missed untold. The strategy on ITCH heard no gap.
- A handler whose library's thread throws starts anew at both sites, and the feed returns, if the library has no native part.
- MD4 and MD8 are mended in their first forms, as the controls of BF6 and BF7 show.
- By reading only: CK1, CK2, `Lateness`, MD6, MD9 to MD13. No loss or wrong answer was found. The scripts of MD1 to MD14 were not run again.

## Changed checks

- `Hearer` and `PlainMarket`: the 100 ms of slack is gone, which is stricter. A replaced order is now dated by the last message that named its symbol, which excuses more, for a sound reason.
- `FixMarketDataTest`: as strict. The refusal of the last symbol has a test of its own.
- `SessionsTest`: the same assertion, through a helper. `ReferenceMarketTest` changed only its list of seeds.
- `TickRecorderTest` in `0dc9ad7f2`: **weaker.** It no longer demands that a new trade with a time 5 s behind is taken after a return. See BF8.
- `ArrearsTest` in `0dc9ad7f2`: it follows a looser rule. One wait is now usual, for ten minutes.

## Leads, unrun

- After one stall in a quiet market, `Arrears` may allow 2.5 s for ten minutes, where X332 says about 0.3 s.
- Since MD14's fix, a site that has FIX data and lacks the only other feed is fit to lead. With the sites' link cut, it may keep the lane.
- `Lateness` cannot see a backlog after a suspension, since the monotonic clock stood still. The ticks keep their own times.
- A refused subscription is asked for again under the same MDReqID, which a venue may refuse as a duplicate.
- Restarts of ITCH and FIX handlers, and replays of old logs, were not tried.
