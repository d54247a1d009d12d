# NO5: an export ended where a stale node did

Found by the tester of the operator's tools. While one log node was behind and the other refused the question, `export` left out the newer orders and
exited with 0.

**Cause.** The end of the record was the farthest end among the nodes that answered.

**Fix.** Answers must reach what the survey saw committed. The desk asks again for 2 s, and then says INCOMPLETE. `explain` does the same instead of
calling an order unknown.

**Test.** `StaleSiteTest`.

**Undone.** With no position that the answers must reach, three cases of `StaleSiteTest` fail.

**Cost.** Such a question takes up to 2 s longer.
