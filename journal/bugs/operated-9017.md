# `operated-9017`: an order arrived 115 ms after a link healed

The audit allows 100 ms for what a cut link held. In this run one order took 115 ms, so it counted as sent after the healing, 6 s old and under a halt. The exchange refused it for its epoch. The records show only arrivals.

**Tried.** The links from both workers to the exchange were cut 12 times, on a busy machine. Each worker was paused from before the healing until 1.2 s after it, so whatever arrived meanwhile was held by the link.
Held orders arrived in 20 cases, from 2 to 47 ms after the healing was recorded. So the lab's links by themselves add tens of milliseconds when the machine is busy. The failed run had an order
of the same moment arrive 57 ms after the healing.

**Verdict.** Most likely the link held it, and no product fault is known that would explain it: to send it late, the emitter would have had to pass both the check of its lease and that of the order's age, each 6 s overdue.
A delay of 115 ms was not reproduced. A later run of that seed passed. The allowance is unchanged, and the exchange now [refuses any order past its age](em4-late-orders.md).
