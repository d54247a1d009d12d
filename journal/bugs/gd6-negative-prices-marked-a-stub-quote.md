# GD6: with negative prices, a stub quote moved the mark

**Found by** a model testing the author's tools. A backtest showed a profit of 39,998.50 in place of -1.

**Cause.** The spread was compared with the stored ask, which has a large offset in such a symbol.

**Fix.** It is compared with the size of the true ask, or with 1 if that is more, since a price near zero would make every spread wide. It costs nothing.

**Test.** `BacktestDaysTest.aStubQuoteMovesNoMarkOfASymbolWithNegativePrices`.
