# TI7: a witness that crashed with no inodes called its disk old

**Found by** a model testing the core. With a log node down too, nothing traded, and `vouch` was refused.

**Cause.** The oldest segment could go as soon as a second was begun in memory. If that one's file could not be made, the disk then held less than the member had synced.

**Fix.** A segment goes only once a later entry is durable, at the witness and at a site.

**Cost.** A disk that takes no write keeps one more segment.

**Test.** `SlowDiskTest.aSegmentStaysUntilItsSuccessorIsOnTheDisk`.
