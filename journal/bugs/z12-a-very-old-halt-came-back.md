# Z12: a very old halt came back

**Found by** a review, by reading.

**Seen.** A node that returned with a halt which was lifted over 65,536 halts ago had it logged again.

**Cause.** A lane forgot older IDs. It had to, since each halt searched and copied the whole list.

**Fix.** It keeps them all, in a list that is searched and extended in constant time (`GrowingIds`). The summary's format is the same.

**Test.** `HaltsTest.aLiftedHaltIsNeverForgotten`. It was not run on real processes.

**Cost.** Each halt takes about 8 bytes of the summary and 60 of memory for good. IDs that an earlier release has forgotten stay forgotten.
