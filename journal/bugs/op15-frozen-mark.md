# OP15: exposure used a frozen price

Found by a review. The firm's 1,002 shares were valued at the last price seen by a strategy that held 2 and had dropped the
symbol.

**Cause.** Each holding carried its own strategy's last price, and the desk set aside only those of retired strategies.

**Fix.** A holding says whether its price is frozen. `exposure` and `positions` take a live price from any holder, and say so if there is none.

**Test.** `ListingTest.aDroppedSymbolIsValuedAtTheMarketOrSaidToBeOld`.

**Cost.** `exposure` exits with 1 while a position has no live price. A field in wire version 3.
