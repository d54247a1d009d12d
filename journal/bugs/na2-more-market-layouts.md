# NA2: six more market files gave false fills

Found by a tester, in an attempt on the fix of K8. A total was ignored beside a size, went unseen among 2,500 symbols, was 0 for one row, or covered
the last 24 hours. A put and a call were one symbol.

**Cause.** The rules of K8 applied only to a `last` price beside quotes, and judged a volume by the file's first rows.

**Fix.** A total always bounds what a row has traded. A volume is watched through the whole file, and refused if it keeps rising or only creeps.
`right` tells contracts apart.

**Test.** `VendorLayoutsTest`, from `nothingTradesWhileATotalStandsStill` on.

**Undone.** With `Trades` and `Layout` as they were, those three tests fail.

**Cost.** A file with a total loses each symbol's first trade, unless the total begins with it.
