# G4, NC4: an archive that was read-only, failed or hung

A review found that a read-only archive stopped a log node at every start. The tester of the core found that one that hung raised no alert, that workers got no jar,
and that a restarted node never listened.

**Cause.** Files were always opened for writing. Constructors read the archive and let errors through, and no call had a time limit.

**Fix.**

- A file that cannot be written is opened for reading.
- `Watchdog` runs each call on another thread, and fails it after 5 s of silence. All calls then fail until it returns, so none overtakes it. So a hang takes the path of a failure, and raises `ArchiveFull`.
- A node starts without its archive, checks the owner's mark before the first use, and makes a directory again that has vanished. Until the archive has been listed, it is taken to hold the older log,
  so no strategy is given up for lack of it.
- `Relay` passes a worker's requests for jars and data sets to the other site.

**Test.** `WatchedDiskTest`, `ArchiveAwayScriptsTest`, `NodeDirectoriesTest.anArchiveThatIsAwayKeepsNoNodeDownAndIsCheckedWhenItComes`. On real processes, with every call on South's archive held by a preloaded library,
South's log node and worker restarted and had ready standbys. The alerts cleared once it answered.

**Cost.** A hand-over between threads and a copy for each call on the archive; no order waits for those. With one for each 4 KB page, `explain` timed out after 400 large changes, so small reads in a row are read ahead. An archive that is only slow [gets more time](ar5-slow-archive.md).
