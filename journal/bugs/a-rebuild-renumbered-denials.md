# A rebuild renumbered denials

**Found by** a model reading the core.

**Seen.** In the simulator, the audit trail got a tally of denials that began before the first denial. An export goes by those numbers, and can then give causes as `UNKNOWN`.

**Cause.** A tally's start was worked out from the present replica's count. A rebuilt replica has gone back, so the old tally was logged with too low a start.

**Fix.** A tally keeps its own start.

**Test.** `DenialRecordTest.aRebuildDoesNotRenumberTheDenialsThatWereCounted`.

**Cost.** None.
