# Orders grew old behind the check of their age

**Found by** the project's own audit.

**Seen.** Orders arrived up to 659 ms old, with a limit of 500. Once the gateway stood still for 49 ms while it worded one.

**Cause.** Up to 256 KB, or about 1,300 orders, could wait in the process after their check. The dialect ran after it too.

**Fix.** At most 8 KB wait there, and the age is checked again once the order is worded.

**Test.** `WithdrawalTest.ordersThatTheSocketHasNotTakenStillExpire`. The second check has no test.

**Cost.** A write to the socket for each 8 KB of a burst.

**Left.** A delay in the kernel, the network or the venue. Only the venue could refuse such an order, and FIX 4.4 gives an order one deadline, ExpireTime. That needs TimeInForce GTD, so it cannot go with an immediate order, and it would end a resting order at its age limit too. A venue that checks SendingTime tightly does bound the delay. `anOrderThatIsDelayedOnItsWayDoesNotArriveLate` is expected to fail.
