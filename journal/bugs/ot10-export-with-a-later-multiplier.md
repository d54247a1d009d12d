# An export gave old fills a later multiplier

**Found by** a model testing the operator's tools.

**How it showed.** A share had the multiplier 50 for a second. All its earlier fills were exported with that.

**Cause.** Rows from before the first change took that change's terms.

**Fix.** The index notes which symbols were deployed as plain shares, and earlier rows have those terms.

**Test.** `LoggedSymbolsTest`.

**Cost.** None.
