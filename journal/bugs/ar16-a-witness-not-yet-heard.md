# AR16: a site that starts while the witness is down does not know its size

A lead from the fix of [SE4](se4-tail-larger-than-the-witness.md), shown in the log's own rig. The witness has a tiny disk and is down. A site restarts and leads, and then the other site is lost in a burst.
When the witness returns, it cannot hold what the leader left uncommitted, and nothing commits after `site-gone`. No saved entry is lost.

**Cause.** The witness's last word on its size is kept only in memory. Without it the leader's bound is the configured quota, or else two windows, which is at most 16 MiB a lane.
So it needs a witness with less disk than that, no `witness_quota`, and two members down at once. The status's forecast is not affected: it comes from the witness's own answer, and is absent without one.

**Not built.** A site could keep the last word in a small file. One with an empty disk hears the witness before it serves. Assuming a tiny witness until it speaks would slow every site that starts while it is down.

**Test.** `LastingFaultsTest.declarationFreesALittleDiskThatTheLeaderHadNotHeardOf` is expected to fail. The same story without the restart passes.

A site now keeps that word in a small file, and the test passes: see [what outlasts the log](../what-outlasts-the-log.md).
