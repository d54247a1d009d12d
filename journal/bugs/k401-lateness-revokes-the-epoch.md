# One late order cost its strategy the epoch

**Found by** the project's own audit, and traced by a model reading the design.

**How it showed.** After a venue restarted under load, intents kept expiring, and emitters gave up their rights about
once a second.

**Cause.** An order that was too old at the write, or a queue that had waited a second, revoked the epoch. The next
emitter sent the whole outbox again, now older.

**Fix.** From version 4 only the late order and its legs expire. The later ones get new numbers in the same commit. A
queue of cancels is not given back.

**Test.** `RouterTest.aLateOrderTakesOnlyItsLegsAndChangesAlongAndKeepsItsEpoch`, `WithdrawalTest`

**Cost.** None.

**Not confirmed.** In the gateway's simulated rig, 20 strategies sent 1,000 orders a second through an outage of both
logins. Before and after the change there were 7 revocations, all for a queue that had stood for a second, and 738 of
about 9,900 orders expired. The loop did not start, since that rig's processors take no time.
A later storm showed [a second cause](k401-proposals-lost-at-a-full-link.md).
