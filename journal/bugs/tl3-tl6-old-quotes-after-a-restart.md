# TL3, TL6: old quotes stood after both feed handlers restarted

**Found by** a model testing the fixes of this round. TL6 came from [one of them](what-a-plain-book-found.md).

**Seen.** A bid was deleted while both log nodes were down. The strategy heard a gap, but no quote after it.

**Cause.** Quotes were restated only where a handler's numbers leap. A lane from another numbering was sent past that place.

**Fix.** From cluster version 4, such a lane gets every quote as it stood where it goes on. Each run of them takes one of the numbers in the gap.

**Test.** `feed.SessionsTest.quotesAreRestatedForALaneWhoseNumberingBothHandlersForgot`. `ReferenceMarketTest` checks the restated quotes.

**Cost.** A pass over the kept ticks for each such gap.
