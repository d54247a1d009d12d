# SE3: drift between two echoes let a stale order leave

Found by the simulator, in 1 of 19,000 new seeds. With a failure timeout of 1.2 s and an exchange whose clock ran 4.8% fast, an order left 45 ms old against a limit of 39 ms (P7).
The exchange refuses a late order, so none could trade.

**Cause.** A worker counts on from the last echo by its own clock, and pinged every quarter of the timeout. Clocks may run 10% apart, which at 1.5 s is 37 ms against a margin of 5 ms.

**Fix.** Pings are at most 25 ms apart. If the last answered one is older, the test of staleness adds a ninth of the excess.

**Test.** `SlowClockTest.driftBetweenTwoEchoesSendsNoStaleOrder`, with prompt echoes and with late ones. Both fail without the fix. It was not run on real processes.

**Cost.** None at the default timeout while echoes are prompt. A round trip of 200 ms to the exchange makes an intent expire about 20 ms sooner.
