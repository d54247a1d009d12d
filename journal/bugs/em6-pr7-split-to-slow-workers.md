# EM6, PR7: a split went to a site whose workers were too slow

Found by a review. The witness chose, or kept, a site whose worker got the log 1 to 2 s late. Every intent expired for as long as the split lasted.

**Cause.** A site counted as able to trade if its workers renewed and had their replicas, however late.

**Fix.** `SitePace` compares how far each worker has replayed with how far its own log node has, which is the delay that would remain if the site were chosen. The witness ranks a site that
keeps up above one that does not. A site that is not chosen gets no log and cannot be measured, so a bad verdict is kept for 30 s, and twice as long each time that it returns.

**Test.** `SplitWithSickWorkerTest`, which failed before on all three seeds. PR7's scenario now passes.

**Cost.** One flag in the heartbeat, and eight bytes in a renewal. If both sites are slow, the choice passes between them at those intervals.
