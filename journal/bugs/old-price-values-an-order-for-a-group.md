# An old price valued an order for its group

**Found by.** A model reading the code of the firm's book. It was not shown on real processes.

**How it showed.** Under the widest band, a buy after a feed gap or in a dropped symbol passed at the old price, however
low.

**Cause.** The check asked only whether there had ever been a price.

**Fix.** An old price is none, so the opening order is denied.

**Test.** `EvasionTest.noOrderIsValuedForAGroupAtAPriceFromBeforeAGap`.

**Cost.** It takes effect from cluster version 4.
