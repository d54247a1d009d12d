# A stub quote could stop a group for its loss

**Found by.** A model reading the code of the firm's book. It was not shown on real processes.

**How it showed.** A long position at 100 would count as nearly all lost when a bid of 1.00 ticked last. If that bid
ended a day, a short position lost as much on the next.

**Cause.** The loss went by the last tick of any kind.

**Fix.** While the offer is over twice the bid, a quote only moves the price as far as to bring it inside the book, and
a new day starts from the last trade. Doing so in every book would make `groups` differ from `positions` all the time.

**Test.** `LivePricesTest`, and `ValuationTest.aStubQuoteThatEndsADayIsNoLossOnTheNext`.

**Cost.** Within the day, `positions` still shows such a quote as the mark. After a day with no trade, the next still
starts from it. It takes effect from cluster version 4.
