# A strategy with orders on two logins fell behind

**Found by** the project's own audit, and traced by a model reading the design.

**How it showed.** It stayed 0.44 s behind, and its intents expired.

**Cause.** Replaces kept the old login in use, and each change of login waits for all answers.

**Fix.** From version 4, a change on the login that a strategy has left is rejected once it holds up others, and the
gateway cancels that quote. Until then nothing is cancelled, so a strategy that keeps up loses no order.

**Test.** `FallingBehindTest.aQuoteThatIsLeftOnAnotherLoginLetsNoOrderExpire`

**Cost.** The quote loses its place in the venue's queue.
