# A false `FeedTimeWrong` never cleared

**Found by** a model testing FIX market data. South was paused for 3 s while it held a data login. A critical alert then stood for the rest of the run. No tick or order was wrong.

**Cause,** by reading. The handler woke, read its backlog by the clock that it had before the pause, and judged the times to be ahead. Then it hung up. It judges anew only at the next message, and the other site had the login.

**Fix.** The status gives the verdict only while the source is heard. A source whose times are really wrong raises it again with its first message.

Judging only while the gateway is heard would not do: the gateway's heartbeats wait in a backlog too, so it is heard again before its clock is right.

**Tests.** Both of `TickRecorderTest` fail without the fix.
