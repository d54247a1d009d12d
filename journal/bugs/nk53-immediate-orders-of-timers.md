# NK53: immediate orders never ended within one `advance`

Found by the tester of the clients. A timer sent an immediate order every 100 ms. One `Harness.advance` of 1.05 s denied nine of them for the position. Ten short ones and a backtest denied none.

**Cause.** The harness cancelled such orders, and those sent after the close, only before it first moved time.

**Fix.** It cancels them before each step.

**Test.** `HarnessTest.theImmediateOrdersOfTimersEndWithinOneAdvance`.

**Cost.** A test that fills a timer's market order must advance no further than the time at which that timer fires.
