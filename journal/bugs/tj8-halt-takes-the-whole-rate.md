# A halt's cancels took the whole rate

**Found by** a model testing the connectors.

**Seen.** Another strategy's hedge waited behind 300 cancels.

**Cause.** The gateway's own requests always went first.

**Fix.** From version 4 they use half of the rate while a strategy that was not halted has wanted an order within 10 s.

**Test.** `ThrottleTest.aHaltsCancelsLeaveHalfOfTheRateToThoseWhoTradeOn` and `MassCancelTest`.

**Cost.** Such a halt takes twice as long at a throttle.
