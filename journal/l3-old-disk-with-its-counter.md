# L3: an old log disk passed as current

Found by the review before this round. A log node went back to a machine that it had left, and that had not been rebooted. Its old disk passed as
current, committed entries were lost, and the lane halted for good.

**Cause.** The sync counter proves only that a disk is as one machine left it.

**Fix.** Each recovery takes a new generation, which both other members save. A member whose counter fits its disk still hears one of them before it
serves, and recovers if that one knows a later generation.

**Test.** `BadDiskTest`: `oldDiskThatComesBackWithItsOldCounterLosesNoCommit` and `diskLeftBehindCannotBeVouchedForAfterAReboot`. Both fail before the
fix. On real processes the node now raises "this member has since run on another", and the pause that was confirmed meanwhile stands.

**Cost.** One small file a lane, and one heartbeat's wait at each start. A peer whose disk is stalled holds a new generation only in memory, since
waiting for it would keep the two sound members from a majority.
