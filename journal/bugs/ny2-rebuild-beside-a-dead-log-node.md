# NY2: `rebuild` suspended a strategy while a log node was down

Found by the tester of NC32's fix. With `north.log` down, `rebuild` exited with 0, and the strategy was suspended until that node was back.

**Cause.** It asked only the workers. One whose log node is away still answers.

**Fix.** It is also refused while either site's log node is silent, recovering or has a stalled disk.

**Test.** `MaintenanceTest.aRebuildIsRefusedWhileALogNodeIsDown`, on real processes.

**Cost.** None.
