# A silent lane's leases could outlast a change of sides

Found by a model reviewing the design, from reading.

**The fault.** While the other site's log nodes are out of touch, either a site's own workers trade or its guests do. `TradingSide` started the new side once every lane had cleared the old one, but it forgot a lane after 200 ms of silence.
A lease that such a lane had given can last 1.5 s on a slow link. If one of a site's log nodes paused just as trading passed to the guests, its workers could send from their backlog while the guests traded other strategies.
No strategy could trade from both sites, since each has its own fence.

**How it was shown.** `TradingSideTest` plays the counts of two lanes. The old rule let the guests start 201 ms after the second lane's last word. The story was not played in the simulator or on real processes: it needs lengthened leases, a backlog and three faults at once.

| Option | Why not |
|---|---|
| Each count names the lane's longest lease. | A lane can lengthen a lease after its last count has left. |
| Every lane that has not spoken holds the change up for one longest lease. | A lane that still hears the other site sent no counts, so a sound lane would cost 1.5 s. |
| **A lane that hears the other site says so, and a silent one holds the change up.** | Chosen. |

**Cost.** Each lane sends its site's other log nodes a count of 35 bytes every 50 ms, from cluster version 5. A change of sides within 1.7 s of a log node's silence waits for the rest of that time. A plain takeover waits for nothing.
