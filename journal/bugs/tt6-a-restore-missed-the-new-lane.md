# TT6: a restore lost the restraints of a strategy's new lane

**Found by** a model testing the operator's tools, before any release.

**Seen.** A strategy changed lanes after its snapshot, and was halted and made reduce-only. It was restored with neither.

**Cause.** The restore read only the trail of the snapshot's lane.

**Fix.** It follows the strategy's arrivals, and reads the last lane's trail too.

**Test.** `CopiedRestraintsTest`.

**Cost.** None.
