# NK3: a ticker of digits bought another company's shares

Found by the tester of clients and connectors. `--symbols 00011`, which the market lacked, bought `00013`.

**Cause.** Any digits that were no name were read as a feed number.

**Fix.** Where digits could be a ticker, a feed number must be written `#11`.

**Test.** `ListingTest.digitsAreNoFeedNumberInAMarketWhoseTickersAreDigits`. The first case, the tester's script, now passes.

**Cost.** Bare numbers are refused in a market with tickers of digits, and at a desk that lacks the market's file.
