# Each withdrawal brought on the next

**Found by** a model testing the gateway's fixes.

**How it showed.** After a worker paused for 0.7 s, with a site down and a witness 30 ms away, no order of its strategy
reached the venue for up to 11 s. The fix for [late orders](k401-lateness-revokes-the-epoch.md) had caused this.

**Cause.** Withdrawn orders got new numbers with a margin of a fifth of a commit, and were written a whole commit later.
The oldest was too old again, and took all others back.

**Fix.** An order gets a number only if it will outlast two of its holder's commits, which the pulses tell. A withdrawal
also expires what twice its own delay would. Either margin is at most a third of the age limit.

**Test.** `WithdrawalTest.aBacklogAtItsAgeLimitCostsOnlyItsOldestOrders`

**Cost.** An order expires about two commits sooner.
