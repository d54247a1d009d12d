# The length of the failure timeout

**Problem.** With a timeout *T* of 100 ms, orders waited 258 to 367 ms when a site died at the peak. The goal is under 100 ms. Most of the wait is
one timeout until the election, or one lease until the grant, and then three round trips to the witness for the election, the grant and the fence.

| Change | Why |
|---|---|
| *T* from 100 to 40 ms | Four times the witness's round trip. Much less, and a pause of the collector would cause an election. |
| The lease from 1.5 *T* to 1.25 *T* | One lost renewal still does no harm. |
| A new leader logs the renewals that it has lately seen | The surviving workers' leases go on at once. |
| No recall toward a twin whose lease has run out | A site that had just died still looked ready, and was called home to. |
| The limits on inputs, echoes and lag stay at 100 ms or more | They measure load, not death. |

The wait is now about 100 ms ([docs/performance.md](../docs/performance.md)).

**False failovers at 40 ms,** counted as changes of emitter in runs of the reference load with no fault. All of these passed the checker.

| Machine | Runs | Changes |
|---|---|---|
| Quiet, 32 cores | 6 | 0 |
| The host withheld up to 25 CPU seconds in a minute | 5 | 0 |
| The host withheld 150 to 340 | 3 | 151, 1,052 and 1,304; intents expired in the last |

A false failover costs about as much as a real one, and under overload it feeds itself: the new holder must replay up to its fence first. The same
runs had a p50 near 20 ms, so such a machine is unfit at any timeout.

**Not measured.** `python3 -m tools.speed` writes `timeout-20`, `timeout-40` and `timeout-100` for a series under equal noise. It has not been run, so
40 ms is shown to work on a quiet machine, and not to be the best. [Leases that adapt](leases.md), and [a series of timeouts in the simulator](choosing-the-emitter.md), came later.
