# SR2, PR3: the survivor's disk filled beside an empty archive

Found by a review. With one site away, all trading stopped once the other's data disk was full, while the alert said "room for 7 hours more".

**Cause.** No segment past the floor could leave the log. The forecast counted the archive all the same.

**Fix.** A site that is short of room archives past the floor, and serves the returning site from there (`ArchiveWindow`). Such segments never expire. The forecast takes the smallest room
among the witness and the log nodes, and names it. The first form of this fix let a loss in the archive raise the floor: see [NO11](no11-witness-dropped-last-copy.md).

**Test.** `ArchiveRoomScriptsTest`: `survivorTradesOnWhileItsArchiveAndTheWitnessHaveRoom`, `siteThatReturnsGetsAllOfItsLogFromTheOtherSitesArchive`, `forecastForASiteThatIsDownUsesTheSmallestRoom`.

**Cost.** A returning site catches up at the speed of the other's archive.
