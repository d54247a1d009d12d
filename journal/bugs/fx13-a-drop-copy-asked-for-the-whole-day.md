# FX13: each new connection of a drop copy asked for the whole day again

**Found by** a model testing the gateway.

**Seen.** With `forgets_session_messages`, a drop copy asked again for 600 of 600 copies. In another run, 14,000 repeated copies delayed the venue until both order logins were given up.

**Cause.** Such a login goes on from its last application message. The log had only the numbers of the copies, and took them for session messages.

**Fix.** At such a venue, a run of numbers that ends with a report carries an empty report. The former release ignores that too, so it needs no new version.

**Test.** `DropCopyTest.aVenueThatForgetsSessionMessagesIsNotAskedForCheckedCopiesAgain`.
