# The log kept one twin's outcome of a change (LD11)

**Found by** a review.

**Seen.** An upgrade threw in one twin alone, and took effect in both after a rebuild. `show` still named the old code, and `rollback` had nothing to return to. A retirement over a pending change lost that change's outcome.

**Cause.** The first outcome stood for good, and a retirement forgot that one was wanted.

**Fix.** From cluster version 4 the lane keeps what it takes to settle the change anew, and asks again once the hashes have agreed past it. That answer is final. After a retirement it still takes the outcome, which the worker has kept.

| Option | Why not |
|---|---|
| Log the outcome only once the twins agree | With a site down, no change could follow another. |
| Make the change pending again at each rebuild | That blocks the upgrade that mends the strategy, and misses a twin that restarts before it is compared. |

**Test.** `UnconfirmedRefusalTest.changeThatFailedInOneTwinAloneCanBeRolledBack` and `ChangeHistoryTest`.

**Cost.** The log holds two outcomes for each change. The command that made the change still reports the first. If both twins restart between a retirement and the outcome, that stays unknown.
