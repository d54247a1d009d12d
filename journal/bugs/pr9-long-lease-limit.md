# PR9: one long lease delayed every takeover

Found by a review. A worker's twin was dead and the leader stalled for 30 ms. When the site died half a second later, the takeover took 880 ms at a timeout of 40 ms.

**Cause.** The log held one limit for all leases of a lane, at twice the longest, for at least a second. The next leader waited it out for every holder. And after a pause of the leader, any twin whose renewal was still unread looked lost, which gave the longest lease.

**Fix.** Each holder has its own limit, a quarter above its lease, and lowered every 100 ms to what is left. A twin counts as lost only once the other worker has been heard twice since.

**Test.** `GranterTest.longLeaseOfAnotherWorkerDelaysNoTakeover` and `shortPauseOfTheLeaderIsNotTakenForTheLossOfASite`. `lease.pml` holds with the new rule for lowering, in 2,314,217 states, and its eight broken rules are caught. In the review's scenario no intent now expires.

**Cost.** `LeaseLimit` names its holder, and the summary lists the limits. An older entry reads as a limit for all. While leases are long, a few more entries are logged.
