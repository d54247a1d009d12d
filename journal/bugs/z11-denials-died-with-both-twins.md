# Z11: the causes of denials died with both twins

**Found by** a model checking the known issues. Up to 10 s of denials were missing from the audit trail.

**Cause.** Counts by cause are no part of a snapshot. Replay counts the later denials again, but not those between the last record and the snapshot.

**Fix.** A worker proposes its counts just before it proposes a new snapshot.

**What remains.** Counts are still lost if both twins die after writing a snapshot and before the log takes that proposal.

**Test.** `DenialRecordTest.denialsOutlastTheDeathOfBothTwins`.
