# L3: an old log disk passed as current

Found by the review before this round. A log node went back to a machine that it had left, and that had not been rebooted. Its old disk passed as
current, committed entries were lost, and the lane halted for good.

**Cause.** The sync counter proves only that a disk is as one machine left it.

**Fix.** Each recovery takes a new generation, which both other members save. A member whose counter fits its disk still hears one of them before it
serves, and recovers if that one knows a later generation.

**Test.** `BadDiskTest`: `oldDiskThatComesBackWithItsOldCounterLosesNoCommit` and `diskLeftBehindCannotBeVouchedForAfterAReboot`. Both fail before the
fix. On real processes the node now raises "this member has since run on another", and the pause that was confirmed meanwhile stands.

**Cost.** One small file a lane, and one heartbeat's wait at each start.

## NC11: the same, with a stalled peer

The tester of the core found that the first fix lost the same data if one peer's disk hung during the move. Waiting for such a peer would keep the two sound members
from a majority, so it held the new generation only in memory. Once restarted, it confirmed the old disk.

A peer now also writes the generation to its scratch directory before it answers. That lasts as long as its sync counter, without which it must hear both others.
`peerWhoseDiskHungDuringTheMoveStillTellsTheOldDisk` and `peerWhoseDiskWasFullDuringTheMoveStillTellsTheOldDisk` fail without this, and so does the model `generations.pml`.

A `vouch` on the new machine tells only the peer that is in touch. If the node then goes back to its old disk, the other peer cannot know.
