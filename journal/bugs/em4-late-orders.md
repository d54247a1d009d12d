# EM4: an order that was held up traded past its age limit

**How it showed.** Orders limited to 300 ms were accepted at 3 s when a link or a paused exchange had held them. Found by a review.

**Cause.** Only the emitter checked the age.

**Fix.** `Gate` checks it at the time that the order is stamped with. A late order and its later legs are journaled as `too-late`, use no ID and get no report.
The sender is told (`VenueMessage.TooLate`) and cancels them as unsent. The lab's checker, the audit and the simulator still judge the sender of every order, taken or not,
and now also fail an order that is accepted late or refused in time.

**Test.** `LateArrivalTest` (all 6 cases failed before), `FencingTest`, and new plants in `TimeBreachTest` and the audit's `test_checker`. Of seeds 1 to 400, 23 have such orders, and all hold.
`takeover.pml` has the refusal. It holds with `-DREDUCE -DDROP_VOID -DFAULTS=2` (2,764,714 states) and with `-DMUST=4` as well (744,225), and `-DM_LATE_IS_NOT_TOLD` breaks it.

**Cost.** A new `result` in `exchange.csv`, a new kind of entry in the exchange's journal, and one more duty for a real gateway.

**Not taken.** The review's trial closed the connection. That records nothing, and takes the right from every strategy on it. A rejection counts as taken, and would send a second leg alone.
