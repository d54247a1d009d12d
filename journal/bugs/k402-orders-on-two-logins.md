# A strategy with orders on two logins fell behind

**Found by** the project's own audit, and traced by a model reading the design.

**How it showed.** It stayed 0.44 s behind, and its intents expired.

**Cause.** Replaces kept the old login in use, and each change of login waits for all answers.

**Fix.** From version 4, a change on the login that a strategy has left is rejected once it holds up others. A first
version also cancelled the quote that was left behind. That was taken out, since a short reconnection then ended orders
that nobody had asked to end.

**Test.** `FallingBehindTest.aQuoteThatIsLeftOnAnotherLoginLetsNoOrderExpire`

**Cost.** Such a strategy stays up to 200 ms behind, and some of its replaces are rejected, until its orders on the old
login end.
