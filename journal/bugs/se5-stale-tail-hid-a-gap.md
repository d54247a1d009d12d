# SE5: the choice passed to a site that could never lead

Found by the simulator, in 1 of 19,000 new seeds. In a split, South had been declared gone, so the witness had dropped entries that South lacked. When North was briefly unfit, the witness
chose South, and nobody led until the split ended.

**Cause.** The witness judged by the length of South's log. That ended in entries of an older term that never committed, and so reached past what was dropped.

**Fix.** A site whose last term is older than that of the last dropped entry cannot be supplied either.

**Test.** `StaleTailTest`, which fails without the fix. It was not run on real processes.

**Cost.** None.
