# A stub quote counted as a loss

**Found by** a model testing the fixes of groups.

**Seen.** A day ended on a bid of 1.00. A change of a member at night then stopped its group.

**Cause.** Only the log node told stubs from prices, and only while the book had two sides. A replica marked at its last tick, and its mark counted after a change, a split or a restart of the log node.

**Fix.** Replicas keep a `Mark` by the same rule as the log node, which now covers a quote that stands alone. All values and profits use it, and strategies still get the last tick. Until a day has had a sound price, the log node judges quotes by the replica's mark. So it needs no price of the day before, and two special cases for the night are gone.

**Test.** `ValuationTest`, `LivePricesTest` and `BooksOverDaysTest`.

**Cost.** A tick now reads its symbol's row of prices, where it only wrote. That was not timed. A feed of bids alone, with no trades, would never show a fall of over half in one tick.
