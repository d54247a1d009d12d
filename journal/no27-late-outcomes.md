# NO27, AR9: full archives lost the causes of late outcomes

Found by the tester of the operator's tools, and by the longer script of [S11](s11-packed-trail.md). The order and its outcome were kept, but `explain` lacked the tick.

**Cause.** Only an outcome shows which entry caused an intent. For a dropped segment, outcomes were sought in that one and the next. For one that expired, or whose causes the other site asked for,
they were sought only in the archive's volumes, which have gaps after an outage.

**Fix.** `CauseFinder` serves all three. It searches the volumes on both disks, and the log wherever none covers it. It remembers the outcomes that lie far from their causes, so it reads the backlog once, not once for each segment.

**Test.** `TrailRoomScriptsTest.outcomesThatComeSegmentsLaterKeepTheirCauses`.

**Cost.** The first segment that is dropped waits for one read of the log on the data disk.

**Open (AR9).** An intent may have no outcome yet when its segment has to go, as when no worker reaches the exchange for longer than the data disk holds log. Its cause is then lost, and `explain` says so.
Log nodes do not know of such an intent. Keeping every segment until the workers confirm would pause the ticks, so the workers would have to name each waiting intent's cause. That is not built.
`outcomesThatComeAfterTheirSegmentWasDroppedKeepTheirCauses` is expected to fail.
