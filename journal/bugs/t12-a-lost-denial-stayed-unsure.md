# T12: a denied dashboard order stayed "may have been done"

**Found by** a model, and listed among the known issues of 0.6.0.

**How it showed.** The answer to an order that a limit denied was lost. Each retry was refused, yet the page went on warning of the first try, and used its key for later orders.

**Cause.** A refusal spoke only for its own try.

**Fix.** The replicas record a denial under its key, so no try with that key can do anything. The desk says so with `keySpent`, and the page then ends the wish.

**Test.** `DashboardRetriesTest.theLostAnswerWasADenial`.
