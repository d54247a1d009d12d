# A fill's copy stopped a login in its takeover

**Found by** the simulator.

**Seen.** The venue was said to have lost its numbers.

**Cause.** Copies on another login showed orders consumed after the venue had named its cut.

**Fix.** From version 4 such a cut only ends the connection.

**Test.** `RouterTest.aCutThatACopyOnAnotherLoginHasOvertakenStopsNothing`.

**Cost.** None.
