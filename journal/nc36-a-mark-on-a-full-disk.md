# NC36: a worker stopped on a full disk (open)

Found by the independent check of the promises, in one run, against S10 and S13. While the lab failed every write of a worker, it stopped with "No space left on device". Its twin took over within 80 ms, and nothing was lost.

**Likely cause.** The record has no stack trace. `Trust.Marking` writes a snapshot's header in place, and is a job that lets any failure through. A file system that copies on write can refuse that for lack of room.

**Not tried.** Catch only a lack of room, as `NoRoom` does for the log, and mark again later. A failed sync must still stop the worker: the cache would show a mark that the disk may lack.

**Test.** `SnapshotsTest.fullDiskThatCopiesOnWriteDelaysAMarkOfTrustButStopsNoWorker` is expected to fail.
