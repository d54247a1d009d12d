# One venue's close undid `close-market`

**Found by** a model testing the connectors.

**Seen.** Two sessions overlapped around the clock. At the first venue's close the market opened again, though an operator had closed it. Orders for that venue's auction were cancelled at once.

**Cause.** The calendar opened a new day whenever the old one counted as over, whoever had closed it.

**Fix.** It opens only after its own close, or at a session's open. Such a day turns a minute after the close, so the auction is over. It still cancels the other venue's orders then: a day that never turned would never reset the daily limits.

**Test.** `CalendarTest.sessionsAroundTheClockTurnTheDayAfterTheAuctionUnlessAnOperatorHasClosedIt`.

**Cost.** None.
