# Explain failed for an order with many FIX reports

**Found by** testing the trail's answers at their largest.

**Seen.** The answer for an order with 11,638 reports of the largest size had 20 MB, and a message may have 16. The log node then answers only that it is too large.

**Cause.** The search stopped at 20,000 reports, a number chosen before reports held FIX messages.

**Fix.** It also stops at 10 MB, and `explain` says that its totals are partial.

**Test.** `LongHistoryTest.answersAboutAnOrderWithTheMostOfTheLargestReportsFitInAMessage`.

**Not tested.** Statuses at their largest. By arithmetic, a worker's status with positions passes 16 MB if 64 strategies each subscribe to about 22,000 symbols. Only the lab asks for that.
A halt of all strategies may ask for a lane's whole status at once, and falls back on the workers' answers if that fails.
