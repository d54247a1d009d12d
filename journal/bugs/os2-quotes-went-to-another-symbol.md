# OS2: one symbol's quotes went to another

**Found by** a model that compared the gateway with FIX 4.4.

**Seen.** A venue answered the request for `ABC.WS` as 55=ABC, 65=WS. The strategy had the warrant's bid for `ABC`, and none for `ABC.WS`. An answer as `ABC/WS` was dropped. No alarm came.

**Cause.** Tag 55 alone chose the book.

| Option | Outcome |
|---|---|
| The MDReqID always decides | Rejected. A refresh may carry several symbols under one ID, and many carry no ID. |
| Join Symbol and SymbolSfx with the usual separators | Rejected. It is a guess, and misses `[N/A]`. |
| Learn each spelling from the first data under its request's ID | Chosen (`Directory`). |

A learned spelling then serves in messages without an ID. A name that two symbols share counts only under an ID. A symbol has one spelling, so a stranger that comes under its ID later is passed over. Whatever is passed over raises an alarm, for up to 16 names a connection.

**Test.** `FixMarketDataTest.theRequestsIdDecidesWhoseQuotesAVenuesOwnSpellingHas` and `oneRequestsIdMayHeadOtherSymbolsButNoStrangerTakesItsPlace`.

**Cost.** A stranger that is the first to come under a request's ID is taken for that symbol, as FIX says it should be.
