# Confining release 0.4 in the gateway

**Problem.** Every answer of a venue passed through the count of lost early writes, and `Router` tested the version 17 times. No build runs version 3 now. Its stored logs must still replay exactly, because their tails decide which request went out under which number.

| Option | Why not |
|---|---|
| Migrate with the former release's jars | A count ends only at a Logon, so old data would need its venue to open. |
| A frozen copy of the whole state | 8,000 lines. |
| An interface that today's classes call at each place | Some 30 calls, which stay on the path of every order. |
| **Subclasses that stand in while anything of that release is left** | Chosen. The state makes its router, answers and connections anew when the version rises, and when the last doubt ends. |

Five one-line tests of version 4 remain, in `Throttle`, `ReportStream` and `Book`. `RandomReportsTest` still gives release 0.4's checksum, stored bytes included.

The subclasses override about 25 protected methods. If the router is redesigned, the cheapest way is to move today's router into `former` whole.
