# AR15: an operator's cancels were exported with the cause `timer`

A tester's lead. The cancels of `pause --cancel-orders` had the cause `timer`, though the strategy had set none.

**Cause.** The runtime makes its own cancels at the next clock entry, and all that a clock entry caused counted as a timer's. So did an `onOpen` or `onClose` that a strategy heard late, after a fault.

**Fix.** From version 2 of the rules these have the cause `command`. The manual now says what each cause means.

**Test.** `RollbackTest.aCancelAfterAFailedUpgradeIsExportedWithTheJarInForce` checks the cause, and fails without the fix.

**Cost.** None.
