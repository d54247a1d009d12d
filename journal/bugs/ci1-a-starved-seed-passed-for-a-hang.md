# CI1: a starved seed passed for a hang

**Found by** a model that ran `.ci/run` in a fresh clone of `98c6137b`. Seed 1 of `StoredFuzzTest` passed its cap of 60 s, and the other 372 jobs passed.

**Cause.** `tools/check` runs simulated tests at the lowest priority, on whatever the real clusters leave idle. The cap was wall time, so it counted the wait for a core.
The same mistake stood in `FixReaderTest` (20 s), `BudgetsTest` (120 s) and the mutants' runner (300 s for each compilation or test).

**Fix.** `HangGuard` counts a thread's CPU time and the time for which it is blocked. The mutants run under a limit on CPU time, for each of their threads. No limit's figure has changed.
Each job still has an hour of wall time, which ends a process that is blocked.

**Tests.** `HangGuardTest` shows that a loop and a wait fail, and that time without a core does not count. `test_no_patient_test_has_a_limit_on_wall_time` names the three Java files without the fix.
