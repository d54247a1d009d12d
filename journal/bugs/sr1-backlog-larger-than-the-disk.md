# SR1: a rebooted site never caught up with a backlog larger than its disk

Found by a review. North filled its disk while it recovered, South filled while it waited, and nothing traded.

**Cause.** A recovering member did not trim.

**Fix.** Once the backlog crowds its disk, the site applies and trims the log as it comes. It still serves nothing.

**Test.** `CatchUpRoomScriptsTest`: `siteThatLostPowerCatchesUpWithMoreLogThanItsDiskHolds` and `siteThatLostPowerCatchesUpWithASiteWhoseDiskIsLarger`. Both fail
before the fix. On real processes with 96 MB disks, the cluster was ready 15 s after an outage of 60 s.

**Cost.** The site's workers may then replay from the archive.
