# After a flatten, unhedged listed shares that were not held

**Found by.** A model testing the firm's book, on real processes.

**How it showed.** Once the strategy held anything again, it was said to miss 5,000 shares of a symbol in which it was
flat.

**Cause.** The flatten's fills were booked to the latest group, which was only hidden while the strategy was flat.

**Fix.** The groups are dropped when all have ended and nothing is held. Dropping them once their own symbols were flat
was tried first, and an existing test refuted it: a flat symbol can still owe a hedge to a third.

**Test.** `ExposureTest.groupsWhoseSharesAreAllGoneStayOffTheListBesideAnotherPosition`.

**Cost.** It takes effect from cluster version 4.
