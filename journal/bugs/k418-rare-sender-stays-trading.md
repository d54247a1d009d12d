# A strategy that sent rarely stayed `trading` while all its intents expired

**Found by** a model reading the project's own journal.

**How it showed.** With less than one intent in 2 s, it got only `IntentsCancelledUnsent`.

**Cause.** A cancellation was forgotten after 2 s.

**Fix.** Three in a row, up to two minutes apart, make it `waiting` for twice their gap. One alone cannot be told from a passing mishap, and has its alert.

**Test.** `ExpiriesTest`.

**Cost.** The state can stay `waiting` until the next order is taken.
