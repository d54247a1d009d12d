# A change of lanes refilled reduce-only's allowance

**Found by** a model writing `RestrainedOrdersTest`.

**Seen.** After a change of lanes, hedges could again add 1.5 times what was held, earlier hedges included.

**Cause.** The new lane logs reduce-only again, which set a new allowance.

**Fix.** The strategy takes what is left along.

**Test.** `RestrainedOrdersTest.aChangeOfLanesRefillsNoAllowance`.

**Cost.** One word of luggage.
