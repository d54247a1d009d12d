# Three leads of the connectors

**Found by** a model testing the clients and connectors, by reading. Each was then shown by its test, and none on real processes.

| Seen | Cause | Fix | Test |
|---|---|---|---|
| At a negative price, `venue certify` traded the orders that must not trade. At a price of a few ticks, its purchase did not trade. | It multiplied the price by 0.98 and 1.02, and rounded toward 0. | It steps away by 2% of the price's size, and by two ticks at least. | `AuthoringTest.theCertifierTradesOnlyItsTwoLotsAtAnyPrice` |
| A FIX trade with no symbol went to the wrong one, if it followed a change that only its ID placed. | Such a change did not become "the entry before". | It does. | `FixMarketDataTest.entryWithNoSymbolFollowsAChangeThatOnlyAnIdPlaced` |
| A cancel bore an order's old OrderID after a restatement had given it a new one. | Only acceptances and fills set it. | Restatements do too, from cluster version 4. | `CheckedReportsTest.aCancelBearsTheOrderIdOfARestatement` |

**Cost.** None.
