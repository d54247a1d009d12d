# An order went out without its profile

**Found by** a model testing the gateway.

**How it showed.** Between two restarts, an order for a new profile bore the house account.

**Cause.** The emitter's site checked the profile, and the holder worded the order from its own settings.

**Fix.** The holder withdraws an order whose profile it lacks. From version 4 the gateway then rejects it. At version 3
it goes back to its emitter.

**Test.** `SessionQuirksTest.aProfileThatTheHolderLacksIsRejected`

**Cost.** None.
