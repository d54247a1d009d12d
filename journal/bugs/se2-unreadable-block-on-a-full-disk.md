# SE2: an unreadable block on a full disk was never repaired

Found by the simulator, in 2 of 11,000 new seeds. A log node restarted with blocks that it could not read, on a disk that its log had nearly filled. It stayed in recovery for good.
In one seed the witness then filled, and trading stopped.

**Cause.** Before a repair, a segment with such a block is replaced by a copy, and the disk had no room for one. A damaged log is not trimmed, so it never got any.

**Fix.** With less room than twice the file, `UnreadableBlocks` overwrites each such block whole, which needs no read. The exchange's journal is mended the same way.

**Test.** `ReadErrorTest.unreadableBlocksAreRepairedOnADiskWithNoRoomForACopy`, which fails without the fix. Both seeds hold with it. It was not run on a real device.

**Cost.** It trusts the device to map a bad block away when it is written whole. If that write fails, the node stops, as on any failed write.
