# NY10 to NY12: what the first fixes of NK40 and NK41 missed

Found by the tester of those fixes. With some hundred listed groups of 1 unit against 1,000 shares, a strategy fell seconds behind, and 834 orders
expired in a minute (NY11). A group that had filled 2 of 2 and 300 of 1,000 stayed listed, the wrong way round, after both units were sold in one fill
(NY12). After a feed gap, a closing sale at the true bid broke the band around the old price (NY10).

**Cause.** After an overshoot every ended group was set against every other, at the square of their number. A fill was offered to a leg once, for its
rounded need. The band spared only a dropped symbol.

**Fix.** Only a group that overshot is set against the others, and it draws what it lacks from them. A leg takes one more share if rounding left the
group uneven. The band spares every symbol whose price is old.

**Test.** `ExposureTest.aSmallLegCanBeUndoneInOneFill`, and the seeded model, now with legs of 1, 2 and 5 units on both sides.
`BooksAfterChangesTest.afterAFeedGapOnlyAClosingOrderGoesByTheOldPrice` closes outside the old band. NY11 is a matter of speed, so only the tester's
script shows it.

**Cost.** None beyond that of the first fixes. Where a unit is no whole number of shares, as with 3 against 1,000, rounding could leave a flat book
listed, until [NY13](ny13-rounding-that-adds-up.md).
