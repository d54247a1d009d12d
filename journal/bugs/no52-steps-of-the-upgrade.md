# NO52: the steps of the upgrade left strategies suspended

Found by the tester of the operator's tools, on real processes. One strategy had a hidden counter, and was mended under 0.2.0 as the changelog said. Another passed the check, but shared a static object with a third.
After the upgrade both were suspended for good.

**Cause.** The workers started from snapshots of before the mending, and replayed orders that the old jars cannot repeat. No release can: the counter and the shared object are in no snapshot and no log.

**Fix.** In the steps, not the code. Jars that write to static objects are mended too. Then all is halted, and both snapshots of each strategy are replaced, so that no replay and no rebuild reaches the old orders.

**Test.** None in the repository, as it needs 0.2.0. Two runs on real processes with five strategies, where the shared object also went into the state:

| Before the stop | After the upgrade, and after `rebuild` of the two |
|---|---|
| All mended, two snapshots, no halt | All trade and agree, with no alarm. |
| The shared object left, a halt, two snapshots | All trade and agree. One raises `replays otherwise than it ran`, as its state differs from what 0.2.0 had. |

**Cost.** An operator who skips the steps still gets the suspension, and must deploy under a new name. `strategy check` does not name a jar that shared a static object.
