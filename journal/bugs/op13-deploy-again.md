# OP13: `deploy` of a retired or changed strategy said "is deployed"

Found by a review. It exited with 0 and did nothing.

**Cause.** The leader compared it with the first deployment, and took it for a repeat.

**Fix.** The desk refuses unless the strategy is as asked now.

**Test.** `FleetTest.mistakesAreRefusedWholeHoweverAFileNamesItsJar`. The first case, `deploy-after-retire.sh`, now passes.

**Cost.** None.
