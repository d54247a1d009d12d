# A growing book lost a level

**Found by** a model trying faults that outside reports describe.

**Seen.** A third bid was put on top of two, and the first two were deleted. The strategy saw no bid.

**Cause.** As in CL7.

**Fix.** As in CL7.

**Test.** `ReferenceBookTest`.

**Cost.** As in CL7.
