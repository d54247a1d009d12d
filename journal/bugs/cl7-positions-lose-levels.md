# A book by position lost levels

**Found by** a model testing the clients and feeds.

**Seen.** Two better bids came and went. The strategy then had no bid, while the venue had two.

**Cause.** The deepest position seen so far was taken for a fixed depth.

**Fix.** An entry stays until it is deleted. Entries fall off only once the venue has refilled the place of one. Before that, [a snapshot decides](depth-a-dead-level-stood.md).

**Test.** `ReferenceBookTest`.

**Cost.** A pass over the side for each entry with a position.
