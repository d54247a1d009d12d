# Z11: the causes of denials died with both twins

**Found by** a model checking the known issues. Up to 10 s of denials were missing from the audit trail.

**Cause.** Counts by cause are no part of a snapshot. Replay counts the later denials again, but not those between the last record and the snapshot.

**Fix.** A worker proposes its counts just before it proposes a new snapshot.

That still lost counts if both twins died after writing a snapshot and before the log took the proposal. Proposing earlier cannot close that, since any proposal can be lost while the snapshot is written.
Holding the snapshot back until the log has the counts would never end for a strategy that is denied all the time.

**From version 5** the counts by cause are 32 words of the hashed state, so a restarted replica proposes them whole. The extra write of a denial does not count against a callback's budget.

**Test.** `DenialRecordTest.denialsOutlastTheDeathOfBothTwins` and `denialsOutlastItThoughNoProposalFollowsTheLastSnapshot`.

## A vouch's record died with its desk

**Cause.** While no lane had a leader, the record waited only in the desk's memory. A command that ran without a desk lost it as it ended.

**Fix.** `LateRecords` saves it in a file first. The next desk or command that uses that directory logs it. A death between the commit and the file's deletion logs it twice, with the same time.

**Test.** `OperatingTest.aVouchIsRecordedThoughItsCommandEndsBeforeAnyLaneHasALeader`, on real processes.

**Left.** A desk that dies after the node took the vouch, and before it has saved the record or answered, leaves only its line in `actions.jsonl`.
