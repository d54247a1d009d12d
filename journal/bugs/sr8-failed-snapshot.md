# SR8: a failed snapshot waited for the next interval

Found by a review. Ticks stayed paused for up to 300 s after the workers had got room.

**Cause.** A snapshot that failed was not tried again, though the log waited for it.

**Fix.** It is tried again after 1 s, and then at most every 8 s. The runbook no longer asks for a restart.

**Test.** `SnapshotRoomScriptsTest` is the review's case, on three seeds. It and `SnapshotsTest.snapshotThatFailedIsTakenSoonAfterThereIsRoom` fail with the retry taken out.

**Cost.** A worker with a full disk starts a write for each strategy every 8 s. Only the first failure raises an alarm.
