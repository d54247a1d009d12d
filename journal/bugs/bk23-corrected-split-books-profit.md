# A corrected split booked a profit

**Found by** a model testing the books.

**How it showed.** A price of 0.0150 was split 100:1, and then 1:100. It became 2.00 in place of 1.50, and the next day's loss stopped the group.

**Cause.** The correction multiplied the first ratio's rounding error.

**Fix.** Prices go through `SplitRemainders`, as the legs of linked orders do.

**Test.** `ContractsTest`.

**Cost.** None.
