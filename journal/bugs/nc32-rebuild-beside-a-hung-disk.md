# NC32: `rebuild` stopped a strategy for as long as one worker's disk hung

Found by the tester of the core.

**Cause.** The command asked only whether both replicas run. One on a hung disk runs, but cannot be loaded again, and trading waits for both.

**Fix.** Each worker must first answer `ProbeDisk`, which it does when a small write has ended, well or not. Otherwise nothing is done.

**Test.** `ProbeDiskTest` covers the worker's side, and `RebuildGuardTest` the command's refusal. Each fails with its side of the fix taken out.

**Rerun.** The tester's script exits with 0 on real processes, in one run.

**Cost.** One more message in wire version 3. The refusal comes after the command's timeout.
