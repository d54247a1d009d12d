# An order rested at a venue that had closed

**Found by** a model testing the connectors.

**Seen.** It rested through the reset, which stopped the login.

**Cause.** One venue's close took only the orders from before it.

**Fix.** From version 4 it also takes those of that venue's night, each second. Those from `logon_before` on stay, for the opening auction.

**Test.** `CalendarTest.anOrderDoesNotRestAtAVenueThatHasClosed`.

**Cost.** None.
