# SR4: a segment that failed to expire counted as lost

Found by a review, with seed 3132871. A rebuild kept a spoiled replica for good, although no file was gone.

**Cause.** `ArchiveKeeper.expire` gave the segment up before it tried to save its trail, and never took that back.

**Fix.** Expiry has two steps. The segment counts while it is saved. It is hidden from readers only for the deletion, and counts again if that fails.

**Test.** `ArchiveRoomScriptsTest.segmentThatFailedToExpireStillCounts`.

**Cost.** None.
