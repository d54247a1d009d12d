# LD2: `replay` failed when a running node moved a segment

The tester of the operator's tools saw it twice, and `KeptFormatsTest` failed by it once. The command exited with 1 and "no such file or directory".

**Cause.** It listed the segments once, and opened each only when it got there. By then the node had moved some to its archive.

**Fix.** It lists the directories again, and goes on from where it stood. `MovingFiles` does that for the trail too. Only a file that is gone is sought again: damage ends the read after one fresh listing.

**Test.** `ArchiveTest.aReaderOfTheFilesFollowsSegmentsIntoTheArchive`.

**Cost.** None.
