# OP10: `restore` freed restrained strategies

Found by a review. Runaway, reduce-only and paused strategies traded freely after `lift --all`.

**Cause.** Only state and timers were carried over.

**Fix.** While all is halted, `restore` pauses each strategy that was paused, latched off or faulted, and makes those reduce-only that were. It
detaches the saved state last, so a repeat finds and finishes what a killed run left (one part of OP16). So is one that a report had contradicted, a lead from the tester of the operator's tools (`WrongOrderTest`).

**Test.** `RestoreTest.restraintsComeBackAndTheOldClusterIsRefused`. The first case, `restore-frees-restrained.sh`, now passes.

**Undone.** With no restraint carried over, the test fails: the strategy that was reduce-only is not.

**Cost.** None. A halt of one strategy is not carried over.
