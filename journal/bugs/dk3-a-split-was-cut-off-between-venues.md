# DK3: a split was cut off between two venues

**Found by** a model testing the operator's tools.

**How it showed.** A desk died during `symbol split AAA`. One listing was split and the other not, `symbols` exited with 0, and the market opened with a false profit.

**Cause.** The desk told the gateway one listing at a time, and nothing recorded the rest.

**Fix.** One entry of the gateway's log holds all listings, and is taken whole or not at all. Desks and the open already bring what the gateway has taken to every strategy.

**Not chosen.** Noting the wish for a desk to finish. A calendar opens the market with no desk.

**Cost.** `Relist` has a new field, from cluster version 6. Before `cluster finalize` the listings still go one at a time.

**Test.** `SplitAtAGatewayTest` and `RelistTest`.
