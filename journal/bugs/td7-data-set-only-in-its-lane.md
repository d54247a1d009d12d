# A stored data set could not be used in another lane

**Found by** a model testing the operator's tools in this round.

**How it showed.** `apply` of a file that named it by its hash timed out.

**Cause.** Each lane keeps its own files, and only a change of lanes copied them.

**Fix.** `apply` and `deploy` copy a file from the lane of a running strategy that has it.

**Test.** `ApplyOrderTest`.

**Cost.** None.
