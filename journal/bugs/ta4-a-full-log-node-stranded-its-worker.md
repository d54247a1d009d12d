# A log node with a full disk stranded its worker

Found by a model testing the core.

**How it showed.** North's log disk was full and South's worker died. Nothing traded until North's log node was killed too.

**Cause.** The full node told its worker that it was running, so the worker stayed. The leader admitted guests only from a node that was down.

**Fix.** A follower that takes no batches stops saying so while the other site leads, and the leader admits its workers (`PeerState.STUCK`).

**Test.** `GuestWorkerTest.tradesWhileItsLogNodesDiskIsFull`.

**Cost.** Those workers' streams cross between the sites until their node has caught up.

**What went wrong.** At first such a guest kept its right beside a twin that was handed over, which `TakeoverHazardsTest` caught. It now gives way, as it does when its log node dies.
