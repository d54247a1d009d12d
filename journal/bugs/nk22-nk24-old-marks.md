# NK22 and NK24: an old price passed for the market's

Found by the tester of the clients, in an attempt on the fix of OP15. A symbol that was dropped and added again after the close was valued at its
price of the drop, for the whole firm, with exit code 0 (NK22). `positions NAME` and the dashboard's view of a strategy gave a dropped symbol's old
price although another holder had the market's, and the view did not say so (NK24).

**Cause.** A price counted as live as soon as its symbol was subscribed. One strategy's listing looked only at that strategy's prices.

**Fix.** A price stays old until the first tick after the drop, and snapshots hold that. Every listing takes its marks from all strategies that are
not behind. The view names old marks.

**Test.** `BooksAfterChangesTest.aSymbolThatIsAddedAgainHasNoLivePriceUntilItsNextTick` and
`ListingTest.aDroppedSymbolIsValuedAtTheMarketOrSaidToBeOld`.

**Cost.** It is part of version 2 of the rules.
