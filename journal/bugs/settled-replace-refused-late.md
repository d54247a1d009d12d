# The late refusal of a settled replace was ignored

**Found by** a model reading the gateway.

**Seen.** In the gateway's rig only. An operator settled a replace as accepted, and the venue then refused it. The order rested on its old terms, under an ID that no cancel would name.

**Cause.** Only the late refusal of a cancel was read.

**Fix.** From version 4 the order goes back to its former ID, and the gateway cancels it.

**Test.** `CheckedReportsTest.aReplaceThatWasSettledAsAcceptedMayBeRefusedAfterAll`.

**Cost.** None.
