# A suspended gateway wrote late

A monotonic clock stands still while its machine is suspended. The gateway ignored the wall clock's jump on waking, so its time was slow until the log brought a newer one.
Meanwhile it took waiting orders for fresh: after 300 ms of suspension, it wrote one with a limit of 100 ms. That breaks P7. It also told workers the slow time.

The simulator's venue could not see it, because it judges an order's age by its SendingTime, which was just as slow. Three seeds of 9,000 failed only where a worker sent by the slow time just after the gateway had learnt better.

| Option | Verdict |
|---|---|
| Believe the jump | A wrong wall clock would then stay in the log for good. |
| Withdraw what may be too old | A harmless step of the wall clock would cost orders and epochs. |
| **Hold what may be too old, for at most 100 ms** | Chosen. By then the venue's messages or the other site have told the time. |

Each suspension also used up some of the second by which the venue may pull the clock ahead. A jump that others have borne out no longer counts. `SuspensionTest` has all three cases.

A suspension is still missed if the wall clock stands still too, or if neither the venue nor the other site is heard within those 100 ms.

The hold has a price, which stays open as JUMP. After a harmless step forward of 500 ms, orders with age limits of 20, 50 and 100 ms expired, and one with 150 ms went out.
