# EM21: a standby was said to be 13 days behind

Found by the tester of the operator's tools: `StandbyLagging` said "up to 1125899082 ms behind" of a replica that had just been rebuilt.

**Cause.** A replica's delay is timed by the log's clock entries. One that had joined the others' stream, and had yet to apply such an entry, counted its delay from 1970. The log node cut that to 2^50 ns.

**Fix.** Such a replica reports its delay as unmeasured. The status counts it as still catching up, and gives no figure. The choice of emitter treats it as far behind, as before.

**Test.** `FiguresScriptsTest.replicaThatHasYetToReadTheLogsClockIsGivenNoLag`, which failed before on two of its three seeds. The tester's case on real processes was not rerun.
