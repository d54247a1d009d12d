# KN13: one refused symbol stopped all of a venue's market data

**Found by** a model reading the manual, which stated it as a rule.

**Seen.** If a FIX venue refused the subscription to a symbol of `cluster.toml`, such as a contract that had expired, the data connection ended. The other site met the same refusal, so no strategy had prices.

**Cause.** `FixMarketData.survives` spared only symbols that a command had listed or changed.

**Fix.** Every refusal that names a symbol empties that symbol's quotes and raises an alarm. The connection ends only when no symbol is left, which is how a missing entitlement shows, so the status still gives that cause.

Ending the connection had also been the only way to ask again. A refusal can pass, as one for the rate does, so refused symbols are now asked for after 5 s, and then ever more slowly up to 5 minutes.

**The first fix lost trades untold (BF1).** A model testing it had the venue end one subscription in mid-stream, and grant the retry. The strategy missed 99 trades and heard no gap, since only the connection's end had told one.
Now a gap is told when a served symbol is refused, and when a refused one is served again. A contract that has expired causes none. Each symbol also has its own wait, which an expired one used to lengthen for all.

**Tests.** `FixMarketDataTest.aRefusalCostsAGapOnlyWhereTicksWereMissed`, `DataRefusalTest.aRefusedSymbolOfTheSettingsCostsTheOthersNothingAndIsAskedForAgain`, for all three kinds of refusal, and `FixMarketDataTest.onlyTheRefusalOfTheLastSymbolEndsTheConnection`.
