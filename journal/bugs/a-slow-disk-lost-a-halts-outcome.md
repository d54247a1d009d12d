# A slow disk lost a halt's outcome

**Found by** the audit's `operated-1`, the first time that it ran on a machine of 8 cores. A halt took effect and was confirmed, but the desk's record of actions showed it as `started` for good.

**Cause.** A halt does not wait for its first record, and its answer waits at most 1 s for both. That timeout completed the very stage that was to write the second record. Java does not run a stage that is already complete.
So whenever the first record's sync outlasted the halt by 1 s, the outcome was never written, and no alarm said so.

**Fix.** The timeout completes a copy. The eight other uses of such a timeout in the product only wait, and have no work to lose.

**Test.** `ActionLogTest.aHaltThatWasAnsweredBeforeASlowDiskStillGetsItsOutcome` fails without the fix.
