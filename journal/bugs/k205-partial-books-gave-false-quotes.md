# K205: books that lacked orders gave false quotes

**Found by** a model writing the feed handler. It stood as a limit, and broke I7.

**Seen.** After a loss that nobody repaired, the first new order passed for the best, and ten levels of new orders for the depth.

**Cause.** The emptied books were read as whole ones.

**Fix.** Depth stays unknown until the next session. A quote shows only where trades have proved that no earlier order is left (`Unseen`). A replace of an unseen order is kept, and hides the quotes that it could beat until its side shows. A day that opens on such books begins with a gap. Beside a handler of 0.4.0 the old reading holds, since both must give the same ticks.

**Test.** `ReferenceMarketTest.afterALossThatNobodyRepairsQuotesComeBackAsTradesProveThem`, and its seeds.

**Cost.** After such a loss, a symbol has no quotes until it trades. [The real file](../checks/checking-market-data.md) shows how soon they return.
