# An order just after the close was not shown as after hours

**Found by** a model tracing a failure of `LaneChangeTest` on 32 cores. The run was not kept. Its workers' output ended before the first move, and its times fit the wait for "sends orders while the market is closed".

**Cause.** The status called an order after hours only if its cause was later than the close. In a closed market only heartbeats move log time, every 100 ms in that test. On a fast machine the signal came before the first of them, and so bore the close's own time.

**Fix.** The close's own time counts too. The order of the log already leaves out what was decided before it.

**Test.** `LaneStateTest.anOrderIsAfterHoursThoughLogTimeHasNotMovedSinceTheClose`. That this was the cause in CI is inferred, not shown.
