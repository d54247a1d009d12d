# A cancel on a slow login held up its strategy

**Found by** the project's own audit, and traced by a model reading the design.

**How it showed.** About 100 of 5,300 intents expired beside a sound login.

**Cause.** The cancel bound its strategy to the slow login until it was answered.

**Fix.** From version 4 the gateway's own cancel goes in its place. A request that was sent before the login was known
to be slow still holds its strategy for one round trip. No fix for that keeps the order of arrival.

**Test.** `FallingBehindTest.aCancelOnASlowLoginThatItsStrategyHasLeftHoldsUpNoOrder`

**Cost.** The strategy hears that its cancel was rejected, and then that the order was cancelled.
