# A flatten traded until its timeout

**Found by** a model testing the fixes of the books, before any release.

**Seen.** With eight profiles in use in a symbol, a flatten bought and sold in turns without end.

**Cause.** Its own fills found no slot, so its accounts never became flat.

**Fix.** They go to another slot of the same account.

**Test.** `ManualTest.aFlattenEndsThoughItsOwnProfilesFindNoSlot`.

**Cost.** None.
