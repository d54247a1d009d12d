# NX10: a refused handover stood in some lanes

Found by a tester of the fixes, with two log nodes a site and no fault. After `maintenance begin north.log2`, `handover south` failed, but lanes 0 and 1
had logged it. Their emitters moved to North and stayed there.

**Cause.** The fix of [NO34](no34-two-handovers-at-once.md) let lane 0 decide alone. A log node's maintenance is logged only in that node's lanes.

**Fix.** The desk first looks at all lanes, as it did before. Lane 0 still decides between handovers that cross.

**Test.** `RefusedHandoverTest`, on real processes, which failed before the fix.

**Later.** A handover that a lane refuses after all is taken back in the others. That was left out if one of its workers had been handed over before. It is now taken back worker by worker (`HalfDoneTest`).

**Cost.** One survey. [Races between other commands](nx10-commands-that-overlap.md) have a file of their own.
