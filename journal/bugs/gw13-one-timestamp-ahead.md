# One early timestamp made every order expire

**Found by** a model testing the gateway.

**How it showed.** After one TransactTime 0.9 s ahead, no order on a tick went out.

**Cause.** It pulled the clock, which gave a lead back at 0.1 ms a second.

**Fix.** A TransactTime beyond its own message is not believed. Both sites also see the venue's sending times in the
log, and give a lead back at seven eighths of a second each second once those have fallen short of it for half a second.
Only the venue's times count, or the sites would bear each other out.

**Test.** `GatewayClockTest.aTransactTimeBeyondItsMessageMovesNoClock` and
`bothSitesKeepAPullOnlyWhileTheVenueBearsItOut`

**Cost.** A wrong SendingTime can still cost about two seconds of orders. Such a TransactTime is reported as the time of
arrival.
