# Orders outlived their venue's close

**Found by** a model testing the gateway.

**Seen.** With two venues, the orders at the one that closed first rested on, and its login stopped at its reset.

**Cause.** Only the close of the whole market cancelled anything.

**Fix.** Each venue's close is logged, and cancels what was decided before it. Its data logins then show as idle.

**Test.** `CalendarTest.aVenuesOrdersEndAtItsOwnClose`.

**Cost.** It waits for cluster version 4.
