# DEPTH: a level that had fallen off stood as the best

**Found by** a model reviewing the fix of [CL7](cl7-positions-lose-levels.md), which caused it.

**Seen.** A venue of depth 2 pushed a bid off, and then deleted the two above it. The strategy got the dead bid.

**Cause.** A venue that shows its whole book sends the same messages, and still has the level. Each release guessed, one each way.

**Fix.** An entry that was pushed past every position that the venue has named is in doubt. If it becomes the best, [a snapshot decides](../reading-fix-books.md). With none, the side shows as empty. A fixed depth is now learnt for each side, not for the connection.

**Test.** `FixMarketDataTest.aLevelThatFellOffIsGoneEvenBeforeTheVenuesFirstRefill`, `aLevelThatWasOnlyPushedDownComesBackWithNoEmptyQuote`, and `ReferenceBookTest`.

**Cost.** The venue's ticks wait for one round trip at each such doubt.
