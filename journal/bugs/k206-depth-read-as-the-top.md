# K206: a deeper level passed for the best

**Found by** a model writing the FIX test venue.

**Seen.** After an empty or one-level snapshot, a venue added a bid beneath its best. The strategy got it as the best.

**Cause.** A venue was taken to send only the top until it happened to show more.

**Fix.** Each entry is read both ways until the style is known. When the readings first differ, [a snapshot decides](../reading-fix-books.md). The new setting `full_book` asks for whole books, and leaves no doubt.

**Test.** `FixMarketDataTest.depthWithoutPositionsIsSeenAfterAnEmptySnapshot`, `DataDoubtTest` and `ReferenceBookTest`.

**Cost.** A venue that sends each top as a new entry has its ticks wait for one round trip, once for each connection.

**Open.** A venue that sends more than was asked for, and refuses snapshots or cuts them to one level, sends just what a sound venue with a late snapshot does. It needs `full_book`, and a cut snapshot raises an alarm that says so. `depthIsSeenAtAVenueThatRefusesSnapshots` is expected to fail.
