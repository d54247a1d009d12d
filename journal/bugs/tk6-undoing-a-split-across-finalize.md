# Undoing a split across an upgrade raised a limit

**Found by** a model testing the operator's tools.

**Seen.** A 1:10 split under 0.4.0 was undone after `cluster finalize`. A `max_position` of 1,000 then allowed 10,000.

**Cause.** The correction converted limits, which the split had not.

**Fix.** A correction of a split that the replica has no record of leaves the limits, as do the further ones of that night.

**Test.** `ContractsTest.undoingASplitThatConvertedNoLimitConvertsNone`.

**Cost.** None.
