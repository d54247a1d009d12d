# AR10: a site that caught up filled its disk for good

Found by playing the scripts on [other seeds](ts1-scripts-on-other-seeds.md). The story of a site that returns while the other's archive is away failed on 2 of 100 seeds. The site had 1,016 bytes free,
and could trim only after writing a summary of 3,000. The archive had no part in it.

**Causes.**

- The test of whether a frame fits counted the bytes of its batches. The disk takes whole blocks, at the end of each segment. That matters only on a disk of a few megabytes.
- The last room is sized by [the summary](no-room-for-the-summary.md), whose size a restarted node learnt only at its first trim. A node that caught up before then kept no room for it.
  That can befall a disk of any size, if a lane's summary is over 4 MiB.

**Fix.** `DiskReserve.fits` counts the blocks, and a node takes the size from its stored summary when it starts.

**Test.** `FullDiskTest.batchesThatAreSaidToFitLeaveRoomForTheSummary` and `siteThatFillsItsDiskAsSoonAsItStartsLeavesRoomForItsSummary`. Both fail without the fix. The story now holds on all 100 seeds, though any change moves them.

**Cost.** A member refuses batches up to a few blocks sooner.
