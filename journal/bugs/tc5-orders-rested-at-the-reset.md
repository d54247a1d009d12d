# TC5: the gateway let orders rest at the venue's reset

**Found by** a model testing the clients and connectors.

**Seen.** A login stopped at the reset, and needed an operator, in three ways. A strategy's timer made orders all night. An order for the closing auction still rested at a reset 40 s after the close. An order for the opening auction rested through a reset at the open.

**Cause.** The gateway shut a venue before its reset only while another venue kept the market open. It always gave the closing auction a minute. And it took a reset at the open for one after it.

**Fix.** From 15 s before a reset, `Schedule` shuts the venue and ends the auction's orders, whether or not the market is open. A reset at the open counts as one before it.

**Cost.** With a reset at the open, no order can rest for the opening auction.

**Test.** `CalendarTest.noOrderOfTheNightRestsAtTheReset`.
