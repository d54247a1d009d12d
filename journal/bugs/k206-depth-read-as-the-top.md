# K206: a deeper level passed for the best

**Found by** a model writing the FIX test venue.

**Seen.** After an empty or one-level snapshot, a venue added a bid beneath its best. The strategy got it as the best.

**Cause.** A venue was taken to send only the top until it happened to show more.

**Fix.** Each entry is read both ways until the style is known. When the readings first differ, [a snapshot decides](../reading-fix-books.md). The new setting `full_book` asks for whole books, and leaves no doubt.

**Test.** `FixMarketDataTest.depthWithoutPositionsIsSeenAfterAnEmptySnapshot`, `DataDoubtTest` and `ReferenceBookTest`.

**Cost.** A venue that sends each top as a new entry has its ticks wait for one round trip, once for each connection.

## Where no snapshot decides

A venue may refuse snapshots, or cut them to one level. The gateway then took it to send only the top, and showed a deeper bid as the best.

| Option | Outcome |
|---|---|
| Take it to send depth | Rejected: a venue that sends only the top would show a stale, better price. |
| Subscribe again, for the snapshot that comes with that | Rejected: trades in between would be lost. |
| Subscribe a second time under another ID | Rejected: some venues replace the first subscription, and ending the second would then end all data. |
| Show the side as empty while the readings differ | Chosen, with one alarm. |

The refreshes then settle it. A deletion of an entry behind the latest shows depth. A book that is crossed at three doubts in a row, and only if its old entries still stand, shows that just the top is sent. So do 1,000 entries on a side.

A snapshot of one level used to prove "only the top" whenever it lacked entries, which a cut one does too. Now it must also lack the best of them. A venue that answers late may therefore be asked a few times, and at most 16 times for a symbol.

**Test.** `FixMarketDataTest.depthIsSeenAtAVenueThatRefusesSnapshotsOrCutsThem`, and `ReferenceBookTest.whereSnapshotsAreRefusedAQuoteIsRightOrEmpty`, which passed 300 seeds of each of 11 styles.

**Cost.** A sound venue that sends each top as a new entry and refuses snapshots has empty sides after each Logon, until some symbol's market has moved by its spread. And levels that a cut snapshot never showed stay unknown, as they must.
