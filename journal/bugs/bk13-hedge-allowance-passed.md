# Hedges sent together each got the whole allowance

**Found by.** A model testing the firm's book, on real processes.

**How it showed.** Under reduce-only they added 275,000, where 150,000 was allowed.

**Cause.** Only fills lowered the allowance, and each order was compared with it alone.

**Fix.** The opening part of every open must-send order, and of all legs, counts against it. It is valued at no less
than the side that it meets, and a fill at no less than its price, so a low bid stretches nothing.

**Test.** `EvasionTest.hedgesThatAreOpenCountAgainstTheAllowance`.

**Cost.** One more pass over the open orders for a must-send order under reduce-only. It takes effect from cluster
version 4.
