# ST13: a data set that did not fit blocked all later ones

Found by a review. An `attach` of 24 bytes got no answer.

**Cause.** `DataClient` asked only for the head of its queue, and never forgot it.

**Fix.** A refused data set waits behind the others, its command is refused with the cause, and one that nobody has missed for 5 s is forgotten.

**Test.** `FetchingTest.dataSetThatDoesNotFitBlocksNoOther`, which fails if the queue does not turn.

**Rerun.** `data-set-too-large-blocks-the-others.sh` exits with 0.

**Cost.** None on the way of an order.
