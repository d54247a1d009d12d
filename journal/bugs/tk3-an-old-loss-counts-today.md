# An old loss counted as today's

**Found by** a model testing the operator's tools.

**Seen.** A retired strategy's position had lost for days. A new group, or `cluster finalize`, booked all that on one day and stopped the group. Adding a dropped symbol again did the same.

**Cause.** Prices are logged for such positions only under a group, and from cluster version 4. The day counted from the last that the replica had seen.

**Fix.** A replica notes when it leaves a price behind. If the next comes on a later day, that day counts from it.

**Test.** Two cases in `ValuationTest`.

**Cost.** What such a position lost earlier on that very day is left out too.
