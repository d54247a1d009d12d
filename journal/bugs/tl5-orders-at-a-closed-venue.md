# Orders at a closed venue stopped its login at the reset

**Found by** a model reading the fixes of the gateway, before any release.

**Seen.** In the gateway's rig only. While another venue kept the market open, a strategy went on ordering at one that had closed. That login stopped at its reset.

**Cause.** The gateway sent each order, and cancelled it within a second. So one was always unfinished when the login left for the reset.

**Fix.** From version 4, once the venue's Logout is due or its reset is 30 s away, `CloseVenue` shuts it for 10 s at a time, until its logins' hours begin. The gateway meanwhile rejects new orders that could rest there.

**Test.** `CalendarTest.aStrategyThatKeepsOrderingAtAClosedVenueDoesNotStopItsLoginAtTheReset`.

**Cost.** An entry from each site every 5 s of such a night.
