# A paused strategy's cancels starved the others

**Found by** a model checking the record of requests.

**How it showed.** The runtime repeated 20 refused cancels 1,285 times, and all orders of another strategy expired.

**Cause.** A replica cancels again at each clock entry, and cancels go first at the throttle.

**Fix.** From version 4 the gateway sends two of a strategy's cancels for an order. It rejects later ones, and goes on
with its own, which backs off and ends an order that the venue does not know.

**Test.** `ThrottleTest.cancelsThatTheVenueKeepsRefusingLeaveTheRateToOthers`

**Cost.** Once the venue would take the cancel, it can come up to 8 s later.
