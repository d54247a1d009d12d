# TW3: the harness cancelled a market order for a far order of its own

**Found by** a model testing the clients and connectors.

**Seen.** A strategy with a bid at 95 sold at market, into a quote of 99.99. A backtest filled the sale, and the harness cancelled it as a self-trade.

**Cause.** The harness did not look at the quote.

**Fix.** An order of the strategy's own is in the way only if the market's quote is no better.

**Test.** `GroupLimitsTest.anOrderOfItsOwnIsInTheWayUnlessTheMarketOffersBetter`.

**Cost.** The harness does not cancel the part that exceeds the quote's size, since its fills are the test's choice.
