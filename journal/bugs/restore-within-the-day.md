# Restore: a second `onOpen`, and a position that could not be closed

Both were suspected in earlier testing, and both showed on real processes. A strategy that was restored into a market that had been open since before its
snapshot counted 2 opens, so it would start its day over. Its 10 shares in a dropped symbol stayed, while 832 orders to close them were denied with `NO_MARKET_PRICE`.

**Cause.** The saved state left out what the strategy had been told of the day. A closing order in a dropped symbol is judged by the last tick, and the new cluster never gets one.

**Fix.** The saved state has the time up to which the strategy knew of an open day. An open that is no later is not told again. Before a later one, the strategy hears the
close that it missed. With no tick, a closing order is judged by the position's average price, which also covers `set-positions`.

**Test.** `RestoredDayTest`, and `BooksAfterChangesTest.aPositionInADroppedSymbolThatNeverTickedHereCanBeClosed`. Both failed before the fix. On real processes the strategy now counts
1 open, and closes the position.

**Cost.** Format 2 of the saved state; format 1 loads as before. The price is under version 2 of the rules. A venue that gives the new session a later open is taken at its word.
