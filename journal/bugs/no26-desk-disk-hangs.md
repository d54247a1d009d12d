# NO26: a desk whose disk hung failed commands at random

Found by the tester of the operator's tools, in an attempt on the fix of SR9. Four of twelve commands timed out or waited for hours, though the other
desk was well.

**Cause.** The record of an action was written with no time limit, so the desk never said that it had not started it. A sign-in waited for the disk in
the same way.

**Fix.** Both writes have 5 s. The command then goes on to the other desk, and a sign-in holds until the desk restarts.

The watchdog later learned to double its patience with a slow archive, which let a slow desk hold commands again. A desk's never grows (`Watchdog.strict`).

**Test.** `ActionLogTest.anActionIsLeftToTheOtherDeskWhenTheDiskHangs`, and `WatchedDiskTest.aStrictWatchdogGivesUp…`.

**Rerun.** The tester's script exits with 0 on real processes, in one run with syncs of 6 s.

**Cost.** An action that meets a disk which is slower than that must be repeated.
