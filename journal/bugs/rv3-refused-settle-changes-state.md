# A refused settle changed the state

**Found by** a model reading the design.

**How it showed.** It was not run.

**Cause.** An intent in doubt was adopted before its age was checked.

**Fix.** From version 4 the age is checked first. Only release 0.4 leaves such intents.

**Test.** `EarlyWritesTest.anIntentInDoubtIsSettledOnlyWhenOverdueAndARefusalChangesNothing`

**Cost.** None.
