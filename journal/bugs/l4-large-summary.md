# L4: a summary over 16 MiB stopped the only good log node

Found by a review. When a site that was declared gone came back, the leader stopped with "cannot send a frame", at every start.

**Cause.** `Replicator` sent the summary whole.

**Fix.** It travels in pieces, as it already did when it was pulled.

**Test.** `LastingFaultsTest.summaryLargerThanAFrameReachesASiteThatWasDeclaredGone`, which fails before the fix. On real processes the leader
now stays up with a summary of 18 MB.

**Cost.** None.
