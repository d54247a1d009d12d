# A trade between a replace and a bust made other replaces too small

**Found by** a model testing the fixes of this round, before any release.

**Seen.** As in [TL4](tl4-a-bust-teaches-recounting.md), the answer to a replace overtook a bust. Its order traded before the bust was reported. Replaces of other partly filled orders then left out their fills.

**Cause.** The second fix of [TJ7](tj7-oversized-replace.md) let only a bust with a CumQty of 0 explain that answer.

**Fix.** Any bust or correction of an order that has been recounted explains it.

**Test.** `CheckedReportsTest.aBustExplainsTheAnswerThatOvertookItThoughItsOrderHasTradedSince`. The tester's script passes on real processes.

**Cost.** None.
