# ST2: a diverged twin declared too little

Seed 3869 of `sim --fix`, at `e9e41227`, lost a site with orders that it had written and not logged. The twin had diverged unnoticed, and declared an outbox without them.
The gateway took that for proof that they did not exist. The login stopped at their first fill, and the rebuilt twin could send them again.

| Option | Verdict |
|---|---|
| Every takeover waits for the venue's count | Each strategy would wait for the lost login, about three heartbeats. |
| Park the venue's news until an emitter declares the order | If the lost replica is the one that diverged, none ever does. |
| **Remember the IDs that were not declared, and believe the venue** | Chosen. Sound replicas wait no longer than before. |

[The gateway's page](../../docs/internals/gateway.md#release-04) has the rule, and `EarlyWritesTest` the stories. `counting.pml` has no divergence, so it does not check this rule.
A count that never balances now stays until its login's numbers are reset, and meanwhile each report's ID is parsed once more.

The first version took an intent that was logged for one venue as undeclared at the other, and booked it twice. No scripted test showed that, but 3 of 2,227 seeds did.

**What stays open.** The replicas can make different orders under one ID. If those are for different venues, both can be sent (`VenuesTest`).
To close that, every intent in doubt would wait for the counts of all venues, so that one stalled venue would hold strategies that never use it.
