# A bust after a split stopped a group

**Found by.** A model testing the new fixes of groups, on real processes.

**How it showed.** The group had no loss.

**Cause.** Until the next usage, the log node valued the old shares and price at today's price.

**Fix.** Busts, corrections and late fills count only once a replica has booked them.

**Test.** `LiveBookTest.aBustFromBeforeASplitIsNotValuedAtTodaysPrice`.

**Cost.** For a slow member, they count that much later.
