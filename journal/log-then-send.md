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

An order waits for one more commit of the gateway's log. With the reference links that is 1.1 ms at the site that leads
it, and 2.1 ms at the other. With a site down it is the witness's round trip. The goal of a p50 within 1.3 ms of the
direct path is lost.
