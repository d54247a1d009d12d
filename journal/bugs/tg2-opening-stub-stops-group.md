# A stub quote that opened a day stopped a group

**Found by.** A model testing the new fixes of groups, on real processes.

**How it showed.** An offer of 999 came before a bid of 100, and a short position counted as a loss of 898,990.

**Cause.** The first quote became the price that the wide book then kept.

**Fix.** A wide book keeps the last price, of any day, that came from a trade or from a book with two sides.

**Test.** `LivePricesTest.aStubThatCameAloneIsNoPriceOnceTheOtherSideShowsIt`.

**Cost.** None. A stub that stands with no other side still counts as the price.
