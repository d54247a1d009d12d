# AR3, AR4: `maintenance` trusted archived segments that were rotten or gone

A tester's leads. On real processes, North's oldest segments were overwritten and South was "safe to stop". Once South was replaced, `explain` had lost the ticks that caused those orders (AR4).

An archive whose lane folders were removed under a running node mended itself on real processes, and lost no order (AR3). But no alarm named the lost log,
and the segments counted until the next listing, which can be 30 s away.

**Cause.** Until a segment expires it is the only place of its causes, and of the log that a replica may need. It counted by its name.

**Fix.** Before a log node goes, the other lists its archive again and reads each segment back (`ArchiveCheck`). Positions that are missing no longer count, so the site fetches their causes from the node that is about to go.
A strategy that needed them counts as having one copy. Both cases raise an alarm.

**Test.** `SecondCopyScriptsTest.logNodeStaysUntilTheOtherHasWhatItsArchivedSegmentsLack`. Both of its cases fail without the read-back, and with the folders removed orders are lost too.
On real processes, `explain` now keeps its tick. AR3's script passes. It once failed on a starved machine, where the restarted workers took 27 s to listen, and the cluster was ready 4 s after the script gave up.

**Cost.** `maintenance begin` of a log node takes as long as reading the other's archive. A finished pass holds for ten times as long as it took. The witness has no archive, so its maintenance reads no segments.
The damaged segment itself is not repaired.
