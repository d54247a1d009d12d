# A closed dialog closed the next

**Found by** CI, once, in `InstrumentsTest`.

**Seen.** A dialog of the dashboard never showed after its button was pressed.

**Cause.** By reading: a dialog's `close` event comes later than its closing, and removed whichever dialog was then open.

**Fix.** A dialog that has been replaced ignores the event.

**Test.** None shows the race. It was not reproduced.

**Cost.** None.
