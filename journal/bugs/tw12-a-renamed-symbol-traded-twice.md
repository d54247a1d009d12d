# TW12: the trades of a renamed symbol were heard twice

**Found by** a model testing the clients and connectors.

**Seen.** After `symbol rename` by day, a FIX venue kept the old subscription going under the new ticker.

**Cause.** The gateway ended only a subscription that it had made under the new ticker.

**Fix.** It first ends the symbol's former subscription, and ignores what still comes under that request.

**Test.** `FixMarketDataTest.aRenamedSymbolIsServedOnce`.

**Cost.** None.
