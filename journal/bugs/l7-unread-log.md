# L7: a log that was not yet read back passed for sound

Found by a review. A member served and reported no trouble while its older segments were unread, even after an alarm of damage.
The status said that the other site could be lost, and `maintenance` or `site-gone` could let the good copy go.

**Cause.** Only damage that the read-back itself had found made a disk suspect, and nothing else asked whether the read-back had ended.

**Fix.**

- Any sign of an old or damaged disk makes the member read everything before it serves.
- So does a site with no such sign, for as long as the other site trades in time without it and the witness is under half full (`Leave`). If it is needed, it serves after one failure timeout.
- Until it has read everything, the other site cannot be lost. `maintenance` has the remaining copies read back, and waits for that.
- The floor does not rise over unread entries, so the witness keeps its copy. Those of a site that is declared gone hold nothing.

**Test.** In `BadDiskTest`: the two `memberWithDamageInAnOldSegment…`, `memberWhoseNewestSegmentIsDamaged…`, `memberThatIsNeededWhileItReadsBack…`,
`witnessKeepsItsCopyUntil…` and `readingBackOnRequest…`; and `AlertsTest.siteThatHasNotReadItsLogBack…`. Each fails before its part of the fix.

The tester of the log found two faults in this fix. A gone site's unread log held the floor, so `site-gone` freed nothing (NB2). And a site read first until the witness was full, so commits
stopped (NB3). `siteWhoseDiskHangsWhileItReadsBack…` and `siteStopsReadingFirstBeforeTheWitnessIsFull` fail without the two limits above. On real processes, both of the tester's scripts now exit with 0, in one run each.

**Not taken.** Always reading first. After a power cut at both sites, trading would wait for the whole log to be read, which makes no copy safer.

**Cost.** After a restart, a site is no standby until it has read its live log. That time has not been measured at full size. `maintenance` waits for the same, at up to 200 MB/s.
