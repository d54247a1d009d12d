# Handovers that came straight back

Both faults were old. They showed when `272db453` changed the order of events in every simulated run.

## A late leader and a slow disk

Seed 1652 stopped trading for good, with 3,500 terms in 35 s. South's inputs were late, so it handed the lane to North, whose disk took 0.6 s for a sync.
Commits do not need that disk, so North's figure was good. But a site must save its vote before it leads, and the election passes over a site that is slow at that. South took the lane back within 3 ms, and handed it over again.
In `SlowPartsTest`, syncs of 15 ms were enough for 40 terms in 5 s.

The handover and the election judged one disk by different rules.

| Option | Verdict |
|---|---|
| Never hand over to a slow disk | No. A leader whose feed is 300 ms late would keep the lane to save one wait of 45 ms. |
| Always wait for the vote, and add its time to the figure of a site whose disk is slow | Chosen. A first try waited only if the disk already counted as slow. One just under that line crossed it while it saved the vote, and cost 10 terms. A second try added the vote's time for any disk, and syncs of a few milliseconds then kept a lane from going home. |

## A kept lane was forgotten

`PeakScriptsTest` saw a third move after a false failover. A follower that puts the leader's lateness down to the load counts no spell against it.
The leader is unfit for a moment as it resigns, and if the follower weighed just then, it remembered only that. It then led with no memory of its rival's lateness, and gave the lane back.
The judge now keeps the last figure of a holder that was kept.
