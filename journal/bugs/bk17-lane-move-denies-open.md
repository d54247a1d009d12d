# After a change of lanes, a closing order from onOpen was denied

**Found by.** A model testing the firm's book, on real processes.

**How it showed.** It got `NO_MARKET_PRICE`, and passed without the move.

**Cause.** The strategy took its last price along but no quotes, and that price did not count as old.

**Fix.** The general exception of [a position with no price](bk7-unpriced-position-cannot-close.md).

**Test.** `ClosingTest.aPositionWhoseLastPriceCameFromAnotherLaneCloses`.

**Cost.** It takes effect from cluster version 4.
