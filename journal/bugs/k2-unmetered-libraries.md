# K2: runaway code inside a library call hung the lane

Found by a review. Recursion through `List.forEach`, or a loop round `LongMap.forEach`, hung a lane at both sites. Deep recursion
gave two hashes for one input.

**Cause.** Lambdas that the JDK calls were neither charged nor counted as nested, and a call that passes millions of elements cost nothing.

**Fix.** Each lambda body and each override of a library method counts as a nested call. They and the bulk calls (`LibraryWork`) draw on a second
budget, so that code within the documented steps keeps working. It applies from version 2 of the rules, and to the trial start of a new strategy.

**Test.** `BudgetsTest.aRunawayIsStoppedInsideALibraryToo`, `anOlderLogIsNotChargedForALibrarysWork`. The first case,
`k2-callback-hangs-workers.sh`, `k2-same-input-two-results.sh`, now passes.

**Cost.** A lambda looks the meter up at each call; this was not measured. Version 2 of the rules. A log of an earlier release that already holds such
a hang still hangs there.
