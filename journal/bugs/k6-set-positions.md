# K6: `set-positions` gave false profits

Found by a review. A carried position's past gain counted as today's. A corrected typo turned +1,000 realized into -1,000. 12,000
positions could not be set twice.

**Cause.** With no price at the open there was no mark. A change of quantity lost the order of the day's fills. A change in place has an event's limit
of writes.

**Fix.** The first price is the mark. `ExactBooks` carries the books from before a change of quantity on, and they come back with that quantity. A
change that fails in place is tried on a copy. For any other quantity the sum of profits is exact, and the day's fills close each other first: an
exact split would need every fill of the day.

**Test.** `BooksAfterChangesTest`, with the seeded model `correctedPositionsAgreeWithAListOfTrades`. The first case was one of these tests.

**Cost.** Version 2 of the rules. 56 more bytes for each symbol in a replica, so a worker copies each older snapshot once as it loads it.
