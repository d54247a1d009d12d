# A retired strategy's position escaped its group

**Found by.** A model testing the firm's book, on real processes.

**How it showed.** `groups` showed a loss of 0 of 10,000 while the position had lost 49,960, and an order took the gross
value over its limit.

**Cause.** A position counted at its holder's last price, and the holder got no more ticks.

**Fix.** The lane goes on logging the ticks of held symbols, and its leader logs their prices for such a holder. See
[Judging a group's loss](../judging-a-groups-loss.md).

**Test.** `GroupScriptsTest.aRetiredStrategysPositionsGoByTheLivePrices`, and `ValuationTest`.

**Cost.** Up to four entries a second for each such strategy. It takes effect from cluster version 4.
