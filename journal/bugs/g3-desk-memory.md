# G3: requests within the limits ran a desk out of memory

Found by a review. 16 uploads at once failed with `OutOfMemoryError`, and a viewer's `/api/actions` stopped the desk.

**Cause.** Threads were bounded, but bytes were not.

**Fix.** Large bodies take turns within a sixteenth of the heap (`BodyRoom`). A listing holds the first 1,000 characters of each request, and one
listing reads the file at a time. The file keeps requests whole. A halt is small, and never waits.

**Test.** `BodyRoomTest`, `AccessTest.aListingOfActionsHoldsOnlyTheStartOfALargeRequest`. The first case, `g3-desk-out-of-memory.sh`, now passes.

**Cost.** Large uploads wait for each other.
