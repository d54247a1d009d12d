# A cancel was confirmed under its order's ID

**Found by** a model trying faults that outside reports describe.

**Seen.** The cancel stayed unanswered, and held up exports and the close.

**Cause.** Only a report with a request's own ID answered it.

**Fix.** The order's end answers a cancel that the venue has called pending. Any other change of an ended order is answered by its status.

**Test.** `CheckedReportsTest.anEndUnderTheOrdersIdAnswersItsPendingCancel`.

**Cost.** It waits for cluster version 4.
