# A full archive lost old fills

**Found by** a model testing the product's guards.

**Seen.** Both archives were full for 7 s. A later bust of a fill that left memory meanwhile was not booked.

**Cause.** A chunk was dropped before its write had succeeded.

**Fix.** It is kept and tried again each second, and the summary waits for it.

**Test.** `OldFillsTest.theyWaitInTheLogWhileBothArchivesAreFull`.

**Cost.** The gateway's log is trimmed less often while the archive fails: every five minutes, or when its disk is half full. At most 100,000 fills wait.
