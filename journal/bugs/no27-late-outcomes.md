# NO27, AR9: full archives lost the causes of late outcomes

Found by the tester of the operator's tools, and by the longer script of [S11](s11-packed-trail.md). The order and its outcome were kept, but `explain` lacked the tick.

**Cause.** Only an outcome shows which entry caused an intent. For a dropped segment, outcomes were sought in that one and the next. For one that expired, or whose causes the other site asked for,
they were sought only in the archive's volumes, which have gaps after an outage.

**Fix.** `CauseFinder` serves all three. It searches the volumes on both disks, and the log wherever none covers it. It remembers the outcomes that lie far from their causes, so it reads the backlog once, not once for each segment.

**Test.** `TrailRoomScriptsTest.outcomesThatComeSegmentsLaterKeepTheirCauses`.

**Cost.** The first segment that is dropped waits for one read of the log on the data disk.

## AR9: an intent with no outcome yet

An intent can wait for longer than the data disk holds log, as when no worker reaches the exchange. Its cause then went with the segment.

**Cause.** Log nodes did not know of such an intent. Keeping every segment until all its intents have outcomes would pause the ticks.

**Fix.** A segment that a strategy needs can go only once a snapshot has passed it. So a worker that announces a snapshot names the causes of the intents before it that still wait (`Entry.Unanswered`),
each cause once. The trail keeps that entry, and `CauseFinder` reads it like an outcome. `NamedCauses` holds it in memory until a volume has it, since the log's files show a commit only later.
A segment that expires early is now also checked against the log after the last volume, which a full archive makes long.

**Test.** `TrailRoomScriptsTest.outcomesThatComeAfterTheirSegmentWasDroppedKeepTheirCauses` was marked as expected to fail, and now passes for both sites. Two more restart nodes meanwhile, or leave the archives a little room.
On real processes, with full archives and both workers cut from the exchange for 50 s, 57 of 60 waiting intents lacked their tick before, and none does now.

**Cost.** Eight bytes a site for each entry whose intents outwait a snapshot. While segments expire, the newest log is read once more.
A site that drops a segment because the other keeps it may do so before the causes are named. It then [fetches them later](ar13-causes-that-come-late.md).
