# An export gave old fills today's tickers

**Found by** a model testing the operator's tools.

**How it showed.** A strategy changed lanes, and its symbols were then renamed. Its old fills read as those of other symbols.

**Cause.** For a symbol with no change in its lane, the export took today's name.

**Fix.** A symbol that the lane has had only as configured keeps its first name.

**Test.** `LoggedSymbolsTest`.

**Cost.** None.
