# KN13: one refused symbol stopped all of a venue's market data

**Found by** a model reading the manual, which stated it as a rule.

**Seen.** If a FIX venue refused the subscription to a symbol of `cluster.toml`, such as a contract that had expired, the data connection ended. The other site met the same refusal, so no strategy had prices.

**Cause.** `FixMarketData.survives` spared only symbols that a command had listed or changed.

**Fix.** Every refusal that names a symbol empties that symbol's quotes and raises an alarm. The connection ends only when no symbol is left, which is how a missing entitlement shows, so the status still gives that cause.

Ending the connection had also been the only way to ask again. A refusal can pass, as one for the rate does, so refused symbols are now asked for after 5 s, and then ever more slowly up to 5 minutes.

**Tests.** `DataRefusalTest.aRefusedSymbolOfTheSettingsCostsTheOthersNothingAndIsAskedForAgain`, for all three kinds of refusal, and `FixMarketDataTest.onlyTheRefusalOfTheLastSymbolEndsTheConnection`.
