# A replay with a position took the old lane

**Found by** a model testing the operator's tools.

**How it showed.** `replay --from POSITION --diff` showed no difference for a trial that ordered seven times as much.

**Cause.** It started in the first lane that had the name, and a position kept it there.

**Fix.** With a position, it looks for the strategy's highest number first.

**Test.** `LaneChangeTest`.

**Cost.** Such a replay reads every lane's log once, unless `--lane` is given.
