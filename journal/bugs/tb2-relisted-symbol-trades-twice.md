# A symbol that was listed again had each trade twice

**Found by** a model testing the connectors.

**Seen.** One trade of 300 was heard as 600.

**Cause.** The ticker was asked for again, and its first subscription ran on.

**Fix.** The first is ended before the second is made, and what still comes under its ID is passed over.

**Test.** `FixMarketDataTest.aTickerThatIsListedAgainIsServedOnce`.

**Cost.** None.
