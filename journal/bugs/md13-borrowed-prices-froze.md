# Borrowed prices stood after a rename

**Found by** a model testing market data, on real processes.

**Seen.** With `prices_from`, a ticker was renamed at one venue and then at the other. The ticks in between were lost, and the borrower's old quotes stood with no gap.

**Cause.** Symbols are paired by name, and nothing told of a pair that ended or began.

**Fix.** When the pairs change, the data session tells a gap and then every quote.

**Options.** Following former names would spare the gap, but a ticker may be used again for another instrument.

**Cost.** The gap is in all of the lender's symbols.

**Test.** `OrdersOnlyVenueTest.aRenameThatPartsASymbolFromItsLenderIsAGap`.
