# TT1, TT2: a flatten slipped further than was allowed

**Found by** a model testing the operator's tools, before any release.

**Seen.** The bid fell by a fifth while a cancel was on its way, and a flatten that was allowed 1% sold there. Another began under a stub bid, and sold shares worth 100 at 0.01.

**Cause.** A symbol's start price was noted only with its first order, and was whatever quote stood then.

**Fix.** The prices are noted as the flatten begins. A quote beyond half or twice the position's own price gives way to that price, unless it is within ten ticks, as in a cheap option.

**Test.** `ManualTest.theSlippageCountsFromTheStartThoughACancelIsSlow`, and the two cases after it.

**Cost.** From cluster version 4. A price that is old at the start is still noted only with the first order.
