# SR7, PR10, NC7, NC10: a full data disk stopped a log node or the witness

A review found that a log node whose disk another program keeps full stopped at every start. The tester of the core found the
same of the witness.

**Cause.** Every failed write of the data disk was fatal, and summaries, votes, repairs, new segments and the tie-break all need new blocks.

**Fix.** `NoRoom` tells a lack of room from a disk that fails. Batches, votes, generations and the tie-break are written again every 100 ms. A summary or
a repair is given up, and offered again.

**Test.** `CatchUpRoomScriptsTest.logNodeOutlastsAProgramThatKeepsItsDiskFull`, and in `FullDiskTest`
`witnessOutlastsAProgramThatKeepsItsDiskFullWhileItStoresBatches` and `witnessSavesItsTieBreakOnceItHasRoom`. All fail before the fix. On real processes, a log node on
a disk that was kept full for 25 s never stopped, and raised `DiskFull`.

**Cost.** While a write of the log waits, the member counts as stalled.
