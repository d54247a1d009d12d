# A slow member hid its loss

**Found by.** A model testing the firm's book, on real processes.

**How it showed.** 15 s after an overloaded strategy had lost five times the limit, its group still traded.

**Cause.** A replica reported its profit at its own position in the log.

**Fix.** The log node values its positions and later fills at the live price. See [Judging a group's
loss](../judging-a-groups-loss.md).

**Test.** `GroupScriptsTest.theLossOfMembersThatReportNothingGoesByTheLivePricesAndHoldsNobody`, and `LiveBookTest`.

**Cost.** One more look at each tick. It takes effect from cluster version 4.
