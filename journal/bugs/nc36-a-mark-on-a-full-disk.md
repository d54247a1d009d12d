# NC36: a worker stopped on a full disk

Found by the independent check of the promises, in one run, against S10 and S13. While the lab failed every write of a worker, it stopped with "No space left on device". Its twin took over within 80 ms, and nothing was lost.

**Cause.** The record has no stack trace, but a test showed this way: a mark of trust rewrites a snapshot's header in place, and any failure of that stopped the worker. A file system that copies on write can refuse it for lack of room.

**Fix.** If the write finds no room, the old mark stays, and the worker tries again each second. A failed sync still stops the worker, since a read could show a mark that the disk lacks.

**Test.** `SnapshotsTest.fullDiskThatCopiesOnWriteDelaysAMarkOfTrustButStopsNoWorker`, which was marked as failing before. The lab's run was not repeated.

**Cost.** The log is kept from the last marked snapshot meanwhile.
