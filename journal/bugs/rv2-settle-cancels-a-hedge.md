# Settling a later order cancelled a hedge

**Found by** a model reading the design.

**How it showed.** A hedge and a later order died with their connection. The later one was settled, and the hedge was
cancelled as passed over.

**Cause.** `settle` raised the track's highest answered ID, though the takeover could still find an earlier request
dead.

**Fix.** From version 4, it leaves that ID alone while an earlier request is not known to be consumed.

**Test.** `RouterTest.settlingALaterOrderDoesNotPassOverAHedgeThatThenDies`

**Cost.** None.
