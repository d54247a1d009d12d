# A shadow traded an auction's order at once

**Found by** a model reading the shadow's code.

**Seen.** An order for the closing auction rested when a shadow started. The live strategy cancelled it and the shadow did not, and the shadow's venue filled it at the next trade.

**Cause.** The shadow rebuilt such an order from the books, which kept only its side, price and quantity.

**Fix.** The books also keep an open order's auction, self-trade group and whether it only posts.

**Test.** `ShadowTest.anOrderFromBeforeTheShadowsStartStaysOneForTheAuction`.

**Cost.** Spare bits of a word, from cluster version 4.
