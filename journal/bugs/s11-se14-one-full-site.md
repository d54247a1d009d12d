# S11 and SE14: one site's archive and data disk are both full (open)

**Found by** scripted stories of full disks. Both follow from [keeping two copies](../two-copies-before-deleting.md).

**S11.** The lane's ticks pause, though the other site has room.

An attempt removed the pause for a follower (`TickRoom`). The marked test then passed, and `LastStartScriptsTest.ticksPauseForTheSiteWithTheSmallerDisk` failed on all three seeds.
That pause was built because a follower that fills to the brim can no longer read the entries that would free its disk. So it trades S11 for SE14, and was undone.
Dropping the log in its place would leave a strategy's only way back on one disk.

**SE14.** A log node with no room for both its backlog and the copies of snapshots stays behind until an operator makes room.

Letting the backlog use the copies' room failed: the next copy never fitted. Counting a later snapshot of its worker in place of the copy might work, and was not built.
The full site would have to hear of that snapshot outside its log.

**Tests.** `ArchiveRoomScriptsTest.oneFullSiteDoesNotStopTheOther` and `siteWithNoRoomForCopiesCatchesUpByItself`, which are marked.
