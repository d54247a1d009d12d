# Undoing a split multiplied a newer limit (TP1)

**Found by** a model testing the operator's tools, before any release.

**Seen.** After a mistaken 1:10 split, an operator set `max_position` to 1,000, and then undid the split. Listings showed 1,000, and the strategy bought 9,000 shares.

**Cause.** A correction applied its factor to every limit, also to one that the split had never converted.

**Fix.** A correction amends only what is converted. That also covers a split of an earlier release, whose flag is gone.

**Test.** `ContractsTest.undoingASplitLeavesALimitThatWasGivenSince`.

**Cost.** Whoever sets a limit in the mistaken shares must set it again after the correction. The listing shows the limit that is in force.
