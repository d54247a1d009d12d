# NC31: a worker that took no snapshots got no second copy

Found by the tester of the core. North's worker traded on for 60 s with a hung or full disk, and short archives dropped the log after its last snapshot.
It then restarted, and South's worker lost its disk. No replica loaded again.

**Cause.** [ST4's fix](st4-state-on-one-disk.md) kept a second start, and made a copy, only for a twin that did not run. That counted a replica's memory as a copy.

**Fix.** `LastStarts` keeps two starts whether or not the twin runs. `SecondCopies` also copies for a running twin whose start has had to be renewed for 1 s.

**Test.** The two `LoneStateScriptsTest.stateOutlastsOneLostDiskThough…` hang the standby's disk and the emitter's. Without the fix, each lost all four strategies on three seeds of three.
A disk that only refused writes lost nothing in the simulator, with or without the fix.

**Rerun.** The tester's script exits with 0 on real processes, in one run with a hung disk.

**Cost.** As in ST4, for a sick twin too. When room is short, a twin whose snapshots end over 1 s after the other's causes a copy that is soon deleted.
