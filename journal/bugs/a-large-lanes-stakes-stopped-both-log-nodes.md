# A large lane's stakes stopped both log nodes

Found by a model that tried each message between nodes at its largest, on real processes.

**How it showed.** One lane had 720 strategies of 1,000 symbols each. A group with the documented 1,000 limits on positions stopped both log nodes, and again after each restart.

**Cause.** The answer to the allotter's look had every stake in one frame, 17 MB here. `TlsLink.send` threw above 16 MiB, and an exception on an agent's thread stops the node.

| Option | Why not |
|---|---|
| Several frames for one answer | A link queues 64 MiB at most, and encoding it all at once holds the lane's ticks up. |
| Pages in the order of the stakes' last change | A lane whose usages change faster than pages travel would never finish an answer. |
| **Pages in the order of the strategies' numbers** | Chosen. A pass always ends, and counts as of its first page's position. |

Pages begin at cluster version 5, since a node of 0.5.0 cannot read them. For the whole kind, a frame that is too long now closes its link with an alarm. The simulator's links still throw, so that its seeds find such a message.

**What remains.** With the pages, no node stopped, but that cluster still did not trade in three runs on a crowded machine. The workers' thread was full of usage reports, which sorted 2,000 zeros for each strategy twice a second; that is mended.
The log nodes then spent their time collecting, since 1.4 million shares are boxed entries of tree maps in a heap of 1.4 GB. The finder's run with 400 such strategies passed. The cure would be to give a share only once a member uses or wants the symbol.

**Test.** `PagedStakesTest` and `LinkTest.aFrameThatIsTooLongClosesOnlyItsLink`.
