# EM8: a halt that only a worker held stayed on its side of a split

Found by a review. The other site sent about 1,850 more orders.

**Cause.** Only the halts that an operator gave to the log node itself went by the witness.

**Fix.** A log node takes up any halt that a worker proposes, saves it, and passes it on as its own.

**Test.** `HaltAtAWorkerInASplitTest`, which was the first case. The mutant `HALT_STAYS_AT_ITS_WORKER` fails it.

**Cost.** One more write at the log node for such a halt.
