# NY13: rounding added up, and `unhedged` listed a flat book

Left open by [NY12](ny10-ny12-first-forms-of-nk40-and-nk41.md). Groups of 10 against 15 that filled 1 and 2, and then 1 and 1, left a flat book with one
share `missing`. The seeded model then showed it for 3:1000, 7:1000, 2:3 and 100:137, and even for 1:1000, where a leg may be 1% ahead unlisted.

**Cause.** A group that is even after rounding is forgotten, and what was rounded away goes with it.

**Fix.** The positions decide. After a single order's fill or a group's end, an ended group is dropped if its symbols are held in its ratio, to within half a
share, and no open group has fills in them.

**Rejected.** Keeping each remainder. Fills that close an even group's position do not count, since they look like any outright trade. So the remainders
of closed positions would add up, and list a book that holds nothing.

**Left.** A strategy that also holds another symbol. Its shares of B may hedge that symbol, through a group that ended even or through single orders. Then B is in ratio
with A only by chance, and A's leg is really naked. The table and the positions are the same as after summed rounding, so no answer from them is right in
both cases. There a group is dropped only if it is uneven by under a share or by at most 1%, and otherwise stays listed. The `missing` of a book that is
not flat can still be off by the rounding since it last was.

**Test.** `ExposureTest.groupsOfAnyRatioAreListedJustWhileTheBookIsNotFlat` failed before the fix for seven of its eight ratios.
`sharesThatHedgeAnotherSymbolCoverNoNakedLeg` shows the naked leg, and `roundingThatAddsUpIsNotListedBesideAnotherPosition` is expected to fail.

**Cost.** Version 2 of the rules, and one more pass over the groups at those moments.
