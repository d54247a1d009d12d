# K8: three layouts of market data gave false fills

Found by a review. Two share classes were one symbol, a last price that each quote repeats counted as a trade each time, and a
running volume counted as each trade's size.

**Cause.** The reader ignored the suffix column, and took every row with a price for a trade.

**Fix.** A suffix joins the symbol. Rows of one symbol that differ in strike, expiry or ISIN are refused. A last price beside quotes is a trade only
when it changes. A running volume trades what it rises by, and a volume that could be either is refused until `--columns` names it. Each choice is
noted.

**Test.** `VendorLayoutsTest`, from `shareClassesAreSymbolsOfTheirOwn` on.

**Cost.** Two equal trades in a row count once in a file of snapshots that has no running volume. Such files give other ticks than before.
