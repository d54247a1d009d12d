# OP1: a restored strategy traded with an old multiplier

**Found by** a model testing the operator's tools.

**How it showed.** A contract got the multiplier 50 after the last snapshot. After a restore, an order worth 502,500 passed a `max_notional` of 20,000.

**Cause.** A restored strategy starts with its snapshot's terms, by which it has laid its state out. Those bore the new cluster's revision, so nothing took them for old.

**Fix.** It starts with the new market's multiplier. Its tick and lot sizes stay until its next change, as before.

**Not chosen.** A change of all terms at the end of the restore. A strategy that faults on it would hold the restore up.

**Test.** `SpecTest`.
