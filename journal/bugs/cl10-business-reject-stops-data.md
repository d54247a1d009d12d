# One refused symbol stopped all market data

**Found by** a model testing the clients and feeds.

**Seen.** The venue refused a mistyped symbol with a BusinessMessageReject, on every connection.

**Cause.** Only a MarketDataRequestReject was traced to its symbol.

**Fix.** Both other kinds of reject are traced by number or ID. A refusal that ends a running subscription also empties its quotes.

**Test.** `DataRefusalTest.anyRefusalOfAListedSymbolLeavesTheOthersTheirData`.

**Cost.** None.
