# K5: limits failed in a symbol that was dropped

Found by a review. About 4,000,000 was bought under a limit of 50,000, in a symbol that was dropped and added again. A position in
a dropped symbol could be closed twice.

**Cause.** A change kept the quotes from before the drop. The exception for closing orders ignored those that were already working.

**Fix.** A change forgets the quotes of symbols that were dropped, also if it fails (a lead from the tester of the clients). Closing orders count together with all that work on their side, as under
reduce-only.

**Test.** `BooksAfterChangesTest`: `aSymbolThatIsAddedAgainIsNotValuedAtItsOldOffer`, `aSaleInASymbolThatIsAddedAgainWaitsForItsNextTick`,
`aPositionInADroppedSymbolIsClosedOnlyOnce`. The first case was one of these tests.

**Cost.** Version 2 of the rules. An order in a symbol that is added again waits for its next tick.
