# TC4: a dialect's TransactTime was ignored

**Found by** a model testing dialects.

**Seen.** A venue counted TransactTime in milliseconds, and its dialect translated that. The first report stopped the login as malformed.

**Cause.** The connection read the time from the message as it came.

**Fix.** The time is read from the translated report, like every other field of the body.

**Test.** `FailingDialectTest.aTimeThatOnlyTheDialectCanReadIsNoFlaw`.
