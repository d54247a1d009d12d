# EM5: a new strategy never traded if its home could not load it

Found by a review. The home worker ran, but had no memory for the strategy, or a stalled disk. The twin was ready, and the strategy sent nothing.

**Cause.** The first grant waited for a running home without end, to spare a second move.

**Fix.** It waits 1 s from when the twin is able, or 30 s while the market is closed.

**Test.** `FirstGrantTest`, all six cases of which failed before. The review's script no longer gets this far: a deployment for which the home worker has no memory is now refused.

**Cost.** A strategy that loads over a second sooner at its twin is moved once.
