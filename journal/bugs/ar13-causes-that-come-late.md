# AR13: a site that left its log to the other never got the causes that were found later

A lead from reading the fix of [AR9](no27-late-outcomes.md), shown in the simulator. No worker ran for 22 s, and South's archive was full, so South dropped log that North kept. The workers then replayed it, and made intents.
South lacked the tick of over 300 of them for good, while the status allowed the loss of North's log node.

It was worse if South kept the log until its disk was full too. It could not store the entries that name the causes, and dropped its log on the word of North's files. Neither site then had them.

**Cause.** South saved the causes that it knew when each segment went, and the file counted as whole. So South fetched nothing, and North could have deleted its own copy for room on South's word.
A site that made such a file for the other from its log could do so too early as well.

**Fix.** The causes are complete up to the lowest of the strategies' newest snapshots, since a worker names the waiting ones with each. A file that is written beyond that is provisional, and has `intents0` in its name.
`explain` reads it, but it counts as no copy, so the site fetches the whole one. The other site supplies that only once it is complete. If it has lost those positions, the provisional file becomes final and is copied.

A site that is too full to store the names asks the other for them, and drops nothing until it is told. If the other lacks those causes, their file may take the disk's last room, since the drop frees far more.
Log that neither site must keep counts as complete, as nothing replays it.

Writing no file would be simpler, but would leave the causes of answered orders on one disk. Keeping the log would pause the ticks.

**Test.** `TrailRoomScriptsTest.siteThatLeftItsLogToTheOtherGetsTheCausesThatReplayFindsLater` fails without the fix. `causesThatCannotBeCompletedAreCopiedAsTheyAre` fails if a provisional file never becomes final.
`siteThatCanStoreNothingMoreIsToldWhichCausesToKeep` has the second story, and fails if the site is not told.

**Cost.** Until the whole file has come, `FileMissing` stands and `log verify` says `MISSING` for that site. The provisional file stays beside it. Two more messages in wire version 3.
