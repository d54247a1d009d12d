# The leads about market data, signals and backtests

Testers of 0.4.0 read these in the code, and had no time to run them. Each test named for a fix failed before it.

| Lead | Verdict | Test |
|---|---|---|
| ITCH: a status that was never given shows as `TRADING`. | Mended with [CL2](../bugs/cl2-a-loss-kept-the-trading-status.md). | `aStatusIsUnknownUntilTheFeedNamesIt` |
| ITCH: an ended session keeps the lines alive, and old quotes stand until the next has a message. | True. The feed's time now stands meanwhile, so strategies hear of a silence. | `timeStandsOnceNoSessionIsBehindTheQuotes` |
| ITCH: a session that starts again under its name is dropped. | Mended with [OU8](../bugs/ou8-a-feed-restarted-under-its-name.md), but for [two races](../bugs/what-a-plain-book-found.md). | `ReferenceMarketTest` |
| ITCH: one far too high number costs the rest of the session. | True. The line's later packets now take it back, and no gap is given up on the word of one packet. | `oneHeartbeatWithAFalseNumberCostsNothing` |
| ITCH: the sound site takes the books of a site with another feed. | True. A site now keeps a session that its lines still bring, and raises an alarm. Nothing can tell which feed is meant, so a lane still gets that of its leader's site. | `aSiteKeepsItsFeedThoughTheOtherHearsAnother` |
| ITCH: a late feed loses ticks at the close. | Mended with [CL4](../bugs/cl4-the-close-dropped-ticks.md). | `theCloseWaitsForALateFeed` |
| ITCH: a session that pauses over midnight gets the day before. | True. A message that seems a day old is now dated by the clock. | `aSessionMayPauseOverANight` |
| A strategy that waits or is faulted never gets that time's `onStatus`. | True. From version 4, the next repeat tells it the present status. | `MissedStatusTest` |
| FIX: a snapshot of only the last trade leaves old quotes. | Mended for a repeated trade, and true for a new one. [A snapshot now decides](../reading-fix-books.md), a round trip later. | `aSnapshotSaysWhetherATradeAloneLeftAQuote` |
| FIX: one symbol with depth makes all be read so. | True. Each symbol of such a venue is now judged by its own snapshot. | `alsoBesideASymbolThatHasDepth` |
| FIX: quotes by market maker are never replaced. | True, and fixed. | `aMarketMakersQuoteReplacesItsLast` |
| FIX: a refusal that ends a subscription gives no gap. | Mended earlier: the symbol's quotes are emptied, with an alarm. A gap would stop all other symbols. | `aTickerThatIsListedAgainIsServedOnce` |
| FIX: a delisted symbol's quotes are told again. | True, and fixed. | `aDelistedSymbolsQuotesAreNotToldAgain` |
| FIX: a long notice after each Logon keeps data off. | Mended for its text with [OU15](../bugs/ou15-long-notice-blocks-the-login.md), and true for other fields, such as a link. All fields of a notice are now shortened. | `aLongNoticeCostsNoData` |
| `export ticks` on a log node that is behind gives part of a day, and exits with 0. | True. A log that ends over 30 s ago in an open market is now incomplete. | `LoggedTicksTest` |
| It also writes ticks that the strategy missed. | True, and what a backtest needs. The manual said otherwise, and is corrected. | |
| Signals to a stalled strategy take all 64 threads. | False for other users, who are assured of four. True for the same user. Beyond 16 requests to one strategy, each now waits 5 s at most. | `SignalWaitsTest` tests the new class. On real processes, a request behind 70 such got no answer in 20 s before, and one at once after. |
| With `--queue`, a side that empties keeps its queue. | True. It now keeps it only if the other side is empty too, as in a halt. | `QueuesTest` |
