# TL1, TL2, TL7: flaws in deciding FIX books by a snapshot

**Found by** a model testing the fixes of this round, before any release. TL1 and TL7 came from the fix of [DEPTH](depth-a-dead-level-stood.md).

| ID | Seen | Cause | Fix |
|---|---|---|---|
| TL1 | A book by position lost its best offer. | A snapshot that was one refresh ahead replaced the book, so that refresh applied twice. | In a book with depth, the snapshot only decides the doubt. |
| TL7 | With `full_book`, a bid stayed empty at a venue that refuses snapshots. One refusal also ended a book's requests for good. | The level counted as unknown. | It stands, since the whole book was asked for. A book may be asked for again after 5 s. |
| TL2 | A market maker's old bid stood beside its new one. | Only a snapshot with two makers on that side showed the style. | So does a change or a deletion that no price explains. |

**Test.** In `FixMarketDataTest`: `aSnapshotThatIsAheadOfTheRefreshesSpoilsNoBookByPosition`, `noLevelFallsOffAFullBookUnlessTheVenueShowsIt`, `aRefusedSnapshotIsAskedForAgainLater` and `aMarketMakersQuoteIsFoundAfterAThinSnapshot`.

**Cost.** None.
