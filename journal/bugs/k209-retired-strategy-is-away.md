# A retired strategy was listed as away

**Found by** a model reading the project's own journal.

**How it showed.** The status said why a retired strategy did not emit from home.

**Cause.** It still has an emitter, for its last cancels.

**Fix.** The lane gives no such reason for a retired strategy.

**Test.** `LaneChangeTest`.

**Cost.** None.
