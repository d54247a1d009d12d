# A backup could lack a group that had just been set

**Found by** a model reading the journal.

**How it showed.** A copy made within 2 s of a change of groups lacked it, and `restore` only warned.

**Cause.** The trail's files were written every 2 s.

**Fix.** They are written within 50 ms of any entry that can restrain a strategy. If a snapshot is still newer than the trail's groups, because it was copied later, its strategy comes back paused.

**Test.** `DenialRecordTest.aRestraintIsInTheTrailsFilesWithinAMoment`.

**Cost.** Up to 20 small writes a second to the archive while such commands come.
