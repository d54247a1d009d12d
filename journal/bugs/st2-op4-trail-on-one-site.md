# ST2, OP4: replacing both log machines lost the audit trail

Found by a review. Both log machines were replaced in turn, with "safe to stop" and no alert. Most earlier orders were then in no record.

**Cause.** Nothing copied the trail between the sites, and `Cover` did not count it.

**Fix.** `TrailMirror` compares a site's volumes with its log and with the other site's gaps. It makes what is missing from its own log, or fetches it. Until then
`FileMissing` stands, and the other log node cannot be lost. What both sites lack blocks neither.

**Test.** `SecondCopyScriptsTest`: `trailOutlastsBothLogMachinesBeingReplacedInTurn`, `logNodeCannotBeLostWhileTheOtherCannotStoreItsTrail`, `damagedVolumeIsFetchedAgain`.

**Cost.** A new log node fetches the whole trail at `snapshot_rate` before `maintenance end` returns.
