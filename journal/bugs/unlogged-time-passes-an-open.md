# UNLOGGED: log time passed an open that was not logged (open)

**Found by** the test of CO5's fix, which has failed since `4de5106d`. That commit only logs counts of denials, so it has probably changed the timing and shown a gap that was there before.

**Seen.** Both log nodes were cut off from the exchange through a night. Log time went 2 s past the open.

**Cause.** Not traced.

**Test.** `DayScriptsTest.norWhileNoLogNodeHearsTheExchange`, which is marked. Its story and seed are unchanged. Nobody else has reviewed the marking.
