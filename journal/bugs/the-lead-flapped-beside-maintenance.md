# The gateway's lead went to and fro beside a node in maintenance

Seen once by a model that checked the promises on crowded cores: 17 changes in 16 s.

**Cause.** A member in maintenance counts as fit while the other site is too slow to lead. The gateway judged that anew in each round. So the lead left the slow site at each stall, and went back 200 ms later. The simulated rig showed 45 elections in 22 s, with a site that was slow for 0.4 s in every 1.4.

**Fix.** The lanes stayed in service for a second, which stalls that lie further apart defeat too. Both now use `StandIn`, whose stay doubles at each recall, up to 16 s. Ignoring short stalls was turned down, since the node in maintenance is then the only one that can trade.

**Test.** `MaintenanceTest.theLeadSettlesThoughTheOtherSiteIsSlowByTurns`.
