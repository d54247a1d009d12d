# NA3: `strategies` gave a profit at a frozen price, unmarked

Found by a tester, in an attempt on the fix of OP15. A strategy that had dropped a symbol showed a profit of 1,548, where `positions` gave 4,948.

**Cause.** A replica values its own holdings, and counted only those with no price at all as doubtful.

**Fix.** Those that get no more ticks count too. `strategies` notes them, and the dashboard marks the figure with `≈`.

**Test.** `ListingTest.aDroppedSymbolIsValuedAtTheMarketOrSaidToBeOld`.

**Undone.** With frozen marks not counted, the test fails for want of the note.

**Cost.** None. The figure itself stays the replica's; `positions` has the one at the market.
