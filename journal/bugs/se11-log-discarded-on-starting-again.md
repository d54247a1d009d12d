# SE11: a site that started again deleted the only copy of some history

Found by seed 719263. North was down, and South's archive was read-only. South ran short of room and dropped a segment, which it may do because North has it.
North was then declared gone, came back, and began again from South's summary. No directory had that segment afterwards. Trading went on.

**Cause.** Starting again deleted every live segment. Only trimming led to the archive.

**Fix.** The committed part of the old log goes to the archive, as trimmed segments do. It is renamed only after the new base segment exists, so that step is still atomic.
A start that finds the old log still there reads from its batches how much is committed, and goes on. What the archive has passed already, as with a disk from a backup, is deleted as before.

**Test.** `StartingAgainTest`: the story, a power loss at each of the next 40 disk calls, and an archive that fails. These 42 cases fail without the fix. Seed 719263 failed just before it, and holds with it.
My first version of the test passed without the fix, since the returning site trimmed its old log before the summary came.

**Rerun.** In one lab run North was killed for 24 s and declared gone. It began again from the summary, its last live segment was then in its archive, and `log verify` found no damage. South's drop was not staged there.

**Cost.** The old log takes room on the data disk until the archive has it. It is not repaired first, as a peer that sends a summary has no copy to give.

**What remains.** A site does not know its last few batches as committed, unless the summary is of their term, and deletes them. They are lost from the history if the other site dropped a segment that ends among them. The audit trail has their orders.

What this file leaves open was mended by [two copies before deleting](../two-copies-before-deleting.md).
