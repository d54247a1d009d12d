# LD4: a strategy with a hidden counter did not load after a restart

A lead of the tester of the operator's tools, shown on real processes. A jar that 0.2.0 admitted keeps a counter where no snapshot sees it. After the upgrade no replica caught up.
Its positions were not listed, and `rebuild`, `upgrade` and `retire` all failed.

**Cause.** Not the upgrade, but its restart of both workers. A replica that starts from a snapshot has lost the counter, so it misses the last agreed hash. It was condemned and rebuilt for ever,
and never logged a hash. The log therefore never learned that the code was at fault. Release 0.2.0 made no such comparison.

**Fix.** A replica that comes to the very same wrong hash as the one before it stays. It emits nothing until its twin has had the same hash, and logs its own. The strategy is then suspended
as not deterministic, as under 0.2.0, and its books can be read.

Such replicas send no cancels, and may list orders that were never sent, so `retire` [has the exchange cancel all](suspended-but-said-to-run.md), through a halt.

**Test.** `HiddenCounterTest`, on real processes.

**Cost.** A restart of one worker now always suspends such a strategy. Before, it sometimes traded on, with no standby and no trusted snapshot ever again.
It does not trade again under its name: its past cannot be replayed. The runbook has corrected code deployed under a new name.
