# Log verify passed a backup that lacked a log node

**Found by** a model testing the operator's tools.

**How it showed.** A site had two log nodes, and the backup had one's archive. A whole lane's trail was missing, and all was called sound.

**Cause.** Only the log nodes that were there said which lanes to expect.

**Fix.** Each lane that the copy's workers served needs an archive. `restore` brings such a lane's strategies back paused.

**Test.** `VerifyCopyTest.aLaneThatWorkersServedNeedsItsLogNodesArchive`.

**Cost.** Nothing.
