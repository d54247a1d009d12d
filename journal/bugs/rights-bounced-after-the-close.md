# Rights bounced between the sites after the close

**Seen.** `sim --seeds 2 --slow 'process north.worker1 hiccup 12ms'` counted 93 moves. From just after the close, each right went home and left again every 5 ms.

**Cause.** While the market is closed within 30 s of a deployment, a move is held against neither site. Home was still erratic, so the right left it. No trouble was noted, so home counted as rested, and the right returned.

**Fix.** After such a move, `Judge` forgets the earlier losses of the place that the job has come to.

**Test.** `SlowSweepTest.erraticWorkerGetsItsRightsBackOnceAfterTheClose`. The sweep had missed it because it bounds waits and not moves.
