# ST3, SR3: full archives lost the record of orders

Found by a review. While both archives were full for 20 s, half of all outcomes were lost for good.

**Cause.** A segment that the archive did not take was dropped without `beforeExpiry`, and the trail's writer discarded what it could not write.

**Fix.** A segment goes only once its outcomes and causes are saved: in the archive, on the data disk (`TrailRescue`), or at the other site. Volumes move to the archive when it has room.

**Test.** `SecondCopyScriptsTest.outcomesOutlastArchivesThatAreFullForAWhile`.

**Cost.** The trail takes room on the data disk while the archives are full, [packed](s11-packed-trail.md). If that fills both disks, ticks pause.
