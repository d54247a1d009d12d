# A lane with full disks waited for a checkpoint that no longer fitted

**Found by** CI, in `LastStartScriptsTest.archiveThatFillsLaterKeepsWhatItHasTaken` with seed 1, after unrelated fixes had shifted its timing.

**Seen.** Both archives were full, and both workers returned after a long outage. Their expired intents used up the data disks' reserve in 0.1 s. The lane then stood for good.

**Cause.** One new snapshot could free the log only once a checkpoint behind it was agreed. Checkpoints come each second, and by the next one the disks took nothing. A worker whose log node was full also had its counts of denials logged again every 50 ms.

**Fix.** A lane logs a checkpoint at once when it begins to save its reserve. The leader logs equal counts once in a term. That alone, which was tried first, did not cure it.

**Test.** That test, unchanged.

**Cost.** One small entry.
