# PR1: a lifting ended a halt that came after it

Found by a review. A `lift` that waited for a majority ended a `halt --all` that was given 5 s later. The same race
could refuse a new halt as one that had been lifted before.

**Cause.** `Lifting` chose how far it reached after the wait.

**Fix.** A command's `Basis`, each lane's position, is fixed before it waits for anything, and needs no majority. A halt that the log cannot
have held before is reported as `ALREADY LIFTED`, and is not refused.

**Test.** `OvertakenCommandsTest` gives the second halt once the lifting is known to wait, so it needs no luck.
`OperatorTest.aHaltThatIsLiftedAtOnceIsNotTakenForAnOldOne`. The case `lift-ends-a-later-halt.sh` passes.

**Cost.** One more question to the log nodes for each such command, which takes up to 2 s if none answers.
