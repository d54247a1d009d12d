# SIM3: a witness whose disk had grown stored nothing

**Found by** the simulator, in the FIX seed 366.

**Seen.** The witness restarted while its disk showed almost no size, and the disk later grew to some megabytes. When a site's disk then stalled, the witness refused even 94 bytes and named no trouble. Nothing was committed for the 35 s that were watched.

**Cause.** It sizes its segments by its disk at the start, and [SE7's fix](se7-a-witness-on-a-disk-of-no-size.md) allowed one byte. The reserve counts a block for each segment that a batch may need, so no batch fitted.

**Fix.** The disk's size never makes a segment smaller than a block.

**Test.** `SmallWitnessScriptsTest.witnessThatStartedOnADiskWithNoSizeServesOnceThatHasGrown`. The seed holds with the fix laid over the build on which it failed. It was not tried on a real file system.

**Cost.** None.
