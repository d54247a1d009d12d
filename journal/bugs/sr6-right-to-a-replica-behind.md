# SR6: the right went to replicas that were seconds behind

Found by a review. With both replicas overloaded, a stall of 0.3 s silenced a strategy for 15 s, and a return home for 6 s.

**Cause.** A new holder sends nothing until it has replayed up to its grant, while a late holder sends all the time. The choice compared only their delays.

**Fix.** A twin that is not level takes a running holder's right only if it is a quarter as far behind, or would be in time where the holder is not. A silent holder is waited for as long as it was behind, or half as long as the twin is, whichever is less, up to 5 s.

**Test.** `OverloadScriptsTest`, all six cases of which failed before.

**Not taken.** Waiting longer for a holder that was level, too. The right comes back to such a one at once, so moving it costs little.

**Cost.** If the holder dies while both are far behind, the twin gets the right up to 5 s later.
