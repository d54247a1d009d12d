# An intent that only the standby had left no record (K113)

**Found by** a model checking the known issues.

**Seen.** A strategy whose replicas differed was retired. An order that only its standby had saved was dropped, and only that worker's log named it.

**Cause.** Only an emitter reports outcomes, and this one never had the intent. The standby could not report it as cancelled, since the emitter may have used the same ID for another.

**Fix.** From cluster version 4, the standby's worker logs `Dropped` with the intent's terms, which the audit trail keeps.

**Test.** `SuspendedStrategyTest` looks for the record in the trail. It replaces a marked test that only asked whether `WoundUp` is audited, which names no intent.

**Cost.** The record is repeated, ever more seldom, since a proposal can be lost. It is not in `export orders`.
