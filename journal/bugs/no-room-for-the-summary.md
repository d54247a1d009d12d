# A log that filled its disk left no room for its summary

Found by the simulator, once its log disks were finite. A site filled its disk while it caught up, and could never trim again, since the summary that
allows trimming did not fit. The witness then filled, and nothing traded.

**Cause.** The last room on the disk was a fixed share of it, whatever the summary's size. Batches may take half of that room.

**Fix.** The last room holds three summaries a lane, up to three eighths of the disk's reserve.

**Test.** `FullDiskTest.logThatFillsItsDiskLeavesRoomForALargeSummary`, which fails without the fix (mutant `NO_ROOM_FOR_THE_SUMMARY`).

**Cost.** A member with a large summary refuses batches a little sooner.
