# A book by position lost levels

**Found by** a model testing the clients and feeds.

**Seen.** Two better bids came and went. The strategy then had no bid, while the venue had two.

**Cause.** The deepest position seen so far was taken for a fixed depth.

**Fix.** An entry stays until it is deleted. Entries fall off only once the venue has refilled the place of one. Before its first refill, a venue of a fixed depth can leave a level standing that it dropped out of sight; no message tells the two apart.

**Test.** `ReferenceBookTest`.

**Cost.** A pass over the side for each entry with a position.
