# A bust after a late fill stopped the login

**Found by** a model testing the gateway.

**Seen.** A broker rebooked a trade of a forgotten order. The bust was called unknown, and never booked.

**Cause.** The late fill invented terms for the order, which then differed from those of the first fill.

**Fix.** Fills are matched by their order's ID, and an order with guessed terms counts as forgotten.

**Test.** `CheckedReportsTest.aTradeOfAForgottenOrderCanBeBookedAnew`.

**Cost.** It waits for cluster version 4.
