# TS3: memory never failed in the random seeds

Found by a review. Memory never ran out, and a planted divergence changed no order.

**Fix.** One seed in four has four more faults.

| Fault | What must hold |
|---|---|
| A site has no memory to load or change a replica | Every check |
| The heap runs out in a callback that has made an order | Every check |
| Any of a replica's words are damaged | Every check, so no wrong order leaves |
| A write that no checksum sees changes a juggler's orders | Epochs, the order of IDs, halts, the sound replicas' hashes and the positions at the end. The operator resumes it when it is contradicted. |

**What they found.** A damaged word of the engine's own tables threw outside a callback, and stopped the whole worker. It now costs only its replica.
`WrongStateTest.damagedOutboxCostsItsReplicaAndNotTheWorker` keeps that. It fails without the fix.

Of seeds 1 to 2,000, 498 have these faults, and all of those held. In 101 a juggler was to be misled, and in 12 the sound replicas were contradicted and the strategy was resumed.

**Not covered.** A data set always finds memory. The single intents of a strategy that was misled are not followed.
