# K3, ST6: a full heap became a strategy's fault

Found by a review. An `OutOfMemoryError` at one site was recorded as a fault, so the replicas differed and a sound strategy was suspended for good. Tables made in `declare`
filled the heap, and so did undo logs.

**Cause.** `Runner` hashed whatever a callback threw. Each replica kept the longest undo log that it had ever needed.

**Fix.** The JVM's own errors are told apart by their wording. One in a callback spoils that replica, which is rebuilt. One at a start or in a change leaves no trace, and is tried again.
Long undo logs are shared within a thread. A worker loads no further strategy while 80% of its heap is live, so such a deployment is refused.

**Test.** `MachineErrorTest` and `MemoryTest.memoriesShareOneLongUndoLog`, which fail with the distinction or the sharing taken out. The 80% limit has no test.

**Rerun.** `k3-tables-fill-the-heap.sh` and `large-events-fill-the-heap.sh` exit with 0. The machine had 125 GB, so the heap could [grow](g1-st5-jars.md) to 7.8 GB.
The first also passes with heaps held to 752 MB: three of its 13 strategies are refused, and the other ten outlast a worker's restart.

**Cost.** A load that finds the heap over 80% full forces a collection, which stops every strategy of that worker.
