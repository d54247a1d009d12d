# S11: the audit trail filled the data disks

Found by the review of changed tests. Once the trail outlasted full archives ([ST3](st3-sr3-full-archives.md)), 20 scripts of full disks failed, and were given an exemption:
the trail took no room. Without it, trading stopped 8 s after the archives filled.

**Cause.** The trail waited on the data disk in the archive's format, which is made for lookups: 134 bytes a report with its index, and up to 130 a cause.
Small segments also gave volumes of just over one 4 KB page, which took two. The scripts' disks have 768 KB, and they send 440 orders a second.

| Form on the data disk | Room an order takes, in the simulator | The scripts without the exemption |
|---|---|---|
| The archive's | Hundreds of bytes | 20 cases fail |
| Deflated, with no index, in volumes of 256 KB | 55 bytes | At least 8 fail |
| Each field guessed from earlier ones, and the errors deflated by column | 18 bytes | 1 fails: its disk ran low 2 s before the close |
| The same, with the bytes of each number kept apart and short repeats ignored | 16 bytes | All pass |

Volumes of 1 MB, the highest level of deflation and a better guess of a report's time gained nothing. Volumes that real processes had written for the example strategies packed from 135 bytes a report to 7.

**Fix.** `Packing`, `Guesses` and `Columns`. A volume that is written to a data disk is packed, and stays so when it moves to the archive. Its reader makes the index again.
The exemption is gone, with no other change to those scripts.

**What remains.** The stop is postponed, and cannot be removed without giving up records. The scripts' disks hold about 30,000 orders, of which the last few thousand trickle in as the disk runs low again and again.
Two alerts were then false, and are mended. `LogHeld` gave "room for 67 s more" on a full disk, since paused ticks had slowed the growth. `LogIrreplaceable` advised retiring strategies
when the trail had taken the room.

**Test.** `TrailRoomScriptsTest`: the case that looked after 30 s now passes, as `fullArchivesStopNoTradingWhileTheDataDisksHoldTheTrail`. `fullArchivesStopNoTrading` looks after 130 s, and is still expected to fail.
A third runs until trading stops, and requires over 24,576 orders by then, true alerts,
and a whole record after the archives get room. `PackingTest` packs random records, and opens a stored volume.

**Cost.** A lookup in a packed volume unpacks all of it. The volume that is still growing is packed again for each dropped segment.
