# A monotonic clock that stands still

**The fault (B3).** A suspended virtual machine's monotonic clock does not count the suspension. The worker woke with a lease that
looked valid, read 3 s of ticks, and took them for fresh, since its estimate of the exchange's time had stood still too. That breaks
P7, and could break P5: only the luck that news of the new grant is read in the same round stopped it from sending after its successor.
A leader whose clock stands still only waits longer, which is safe.

**Why the tests missed it.** Every pause, in the simulator and in the lab, let the clocks run on.

| Option | Verdict |
|---|---|
| Add the wall clock's extra time to the estimate | A wall clock that jumps an hour would cancel fresh orders |
| Take the greatest time ever reported | It is a lower bound, and does nothing for the lease |
| Have the exchange refuse old orders | The promise is that they are not sent, and real venues do not |
| **Let either kind of evidence void the estimate and the lease, until both are measured again** | Chosen. A false alarm costs one round trip |

The evidence is the wall clock, the times in echoes and in clock entries as they arrive, and a note of the time that the log node
sends to a silent worker whenever its silence has doubled.

On real processes, with a preloaded clock that skips a `SIGSTOP` of 3 s and the twin down, new orders that arrived over 500 ms old, in one run each:

| Build | Monotonic clock stands | Both clocks stand |
|---|---|---|
| Release 1 | 15, of up to 3,056 ms | not run |
| Wall clock and the log node's note | 0 | 3 |
| And clock entries as they arrive | not run | 0 |

The three probably came from reading the stream's socket in a round that did not read the control link's. So clock entries now count
as they arrive, before any is replayed.

**What is left.** If both clocks stand still and only old data has arrived, the worker cannot tell that any time has passed. Only a
round trip for each order would close that. The simulator's random fault therefore stops only the monotonic clock, and
`StandingClockTest` stops both.

**Why no fix is possible (K107).** Take a run with no fault, in which the worker sends an order. Now suspend its machine just before that, with both clocks standing, and hold back all newer data until it has sent.
Up to the send it reads the same bytes and the same clock values in both runs, so any program that trades in the first sends in the second. A round trip for each order only moves the moment, since the suspension can
follow the answer. So only the receiver can refuse the order, and the exchange does, by the age limit that it carries. `workerThatWakesToOldDataAloneSendsNothingStale` is expected to fail.
