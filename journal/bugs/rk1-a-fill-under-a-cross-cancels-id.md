# RK1: a late fill after a cancel through another login was lost

**Found by** a model checking clients' records against the promises.

**Seen.** A halt cancelled an order through another login. The venue then reported a late fill under that cancel's ClOrdID. The login stopped, the fill was never booked, and after `login restart` nothing showed it.

**Cause.** The order never learned the cancel's ID, and the ID did not pass for one of the gateway's own.

**Fix.** From cluster version 6 the order keeps such an ID from the moment it is sent, since the confirmation may be lost or overtaken. The latest three find it in memory. Older ones, and those of a forgotten order, go to the disks like any other ID.

To make the cancel a request of its order was turned down. A request belongs to the order's own login and its numbers, and would hold up that login's takeover.

**Cost.** A stored order has a list of IDs more, and each such cancel ends as one record on the disks.

**Test.** `CrossCancelTest.aLateFillMayBearOnlyTheIdOfTheCancel`, for a confirmed cancel, an unconfirmed one and a forgotten order.
