# A replace behind a burst cancelled its order

**Found by** a model testing the gateway's fixes.

**How it showed.** A burst spilled onto the second login at the throttle. A replace behind it was rejected, and its
order cancelled.

**Cause.** The first fix for [orders on two logins](k402-orders-on-two-logins.md) took the spill for a move.

**Fix.** A rejected replace ends no order. Near the rate, a change on the other login also gets two seconds before it
steps aside.

**Test.** `ThrottleTest.aReplaceThatOnlyTheRateHasDelayedIsSent`

**Cost.** None.
