# TC3: a dialect failed on a bust, and the login went on

**Found by** a model testing dialects.

**Seen.** A dialect turned a type of the broker's own into a bust, and threw on three such messages. The books kept the three fills, and the login stayed open.

**Cause.** A flaw stopped the login only if the message had a report's type as it came, before its translation.

**Fix.** A flaw stops the login unless the message is of the session, a standard notice or a trade report. Those are named in an alarm, as before.

**Test.** `FailingDialectTest.inATypeOfTheVenuesOwnButNotInANotice`.
