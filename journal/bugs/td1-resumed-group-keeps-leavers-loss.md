# A resumed group kept a leaver's loss as room

**Found by.** A model testing the operator's tools.

**How it showed.** After `resume-group`, the member that had lost was taken out. The other then lost five times the
limit, with no stop.

**Cause.** The loss counted from one sum, whoever the members were later.

**Fix.** A change of members takes the profit of those that leave out of that sum.

**Test.** `GroupBookTest.aMemberThatLeavesAResumedGroupLeavesItsLossToNobodyAsRoom`.

**Cost.** What a leaver has lost since the resumption can still count that day.
