# Log, then send

Release 0.4 wrote a site's own FIX orders at once, and logged them afterwards. A successor had to infer what was sent
from a count of the venue's answers and from another replica's outbox. That gave two orders under one ID, books that
hid a fill, orders that outlasted a halt, and hedges that `settle` cancelled.

| Option | Verdict |
|---|---|
| Mend each case | Not tried. The terms of an unlogged order exist only in a replica, which may be down or diverged. |
| A switch | Not built. It would leave two protocols to verify, and the same wrong answers behind a setting. |
| Write only what is committed | Chosen. That path existed, and `gateway.pml` checks it. |

The writer is gone at every cluster version. The state still applies a 0.4 member's `Mark` and `Wrote`, and counts
behind it, since a cluster upgrades node by node. That part and `counting.pml` can go once no supported release writes
early.

The licence also told when a holder had missed a pulse, which keeps a lost site's strategies off its login. From
version 4 each login keeps that time itself. At version 3 without a licence, new orders go to the emitter's site.

## The cost

An order waits for one more commit of the gateway's log. These are medians of 201 orders from outbox to venue, in the
gateway's simulated rig. The round trips were 2 ms between the sites, 10 ms to the witness and 1 ms to the venue. About
1 ms of each is the stand-in worker's polling.

| Emitter | Early write, ms | Log, then send, ms |
|---|---|---|
| At the site that leads the gateway's log | 1.81 | 3.98 |
| At the other site | 1.81 | 3.99 |
| With the other site down | 1.79 | 12.01 |

The goal of a p50 within 1.3 ms of the direct path is lost. The guess had been 1.1 ms more at the leading site. That
needs its orders to use the other site's login, which would then bind them when that site fails. Real processes were
not timed, since the machine was shared.
