# Busy strategies passed the cap on reports

**Found by** a model reading the design.

**How it showed.** It was not run.

**Cause.** The cap was checked where a login is chosen, which a strategy with an unanswered request skips.

**Fix.** From version 4 each new order checks it.

**Test.** `RouterTest.anUnansweredRequestTakesNoNewOrderPastTheCapOnReports`

**Cost.** None.
