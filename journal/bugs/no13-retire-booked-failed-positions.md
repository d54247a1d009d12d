# NO13: `retire` booked positions that had failed

Found by the tester of the operator's tools, in an attempt on the fix of NO3. After a `set-positions` that failed in the replicas, `retire` left 5,000
shares in the books that nobody held.

**Cause.** A retirement copies the log's latest deployment, and a replica booked any positions in it that were new to it.

**Fix.** A retirement never changes the books. The rule is the replica's, so it holds with no worker in reach too.

**Test.** `BooksAfterChangesTest.aRetirementDoesNotBookPositionsThatNeverCameIntoForce`.

**Undone.** With a retirement that books new positions, the test fails.

**Cost.** Version 2 of the rules.
