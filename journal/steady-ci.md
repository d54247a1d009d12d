# Tests with real processes on a shared machine

**Problem.** Four whole runs of `.ci/run` each failed in tests with real processes, and took 19 minutes or more on 32 cores.
The tests were then looped on machines of 2 and 8 cores, and each failure was traced.

## The compilers starved the tests

A light lab run used about 300 s of CPU, and its witness 17 s before the market opened. Nearly all was the optimizing compiler. On 32
cores each JVM may start eight of its threads, so four test clusters could have 190 runnable. About 40% of a witness's compile time went to
class loading, method handles and certificates.

| Three log members on 2 cores, from launch to a leader, one run each | s |
|---|---|
| `451312d` | 5.7 |
| With the concurrent collector | 5.9 |
| The same, with the compiler's usual counts | 5.9 |
| The same, with the serial collector | 5.2 |
| The same, with the quick compiler only | 2.6 |

The lab already used the quick compiler and a 500 ms timeout below 16 cores, but each of four test JVMs counted the whole machine as its own.

| Option | Result |
|---|---|
| 8 cores for each audit lab, unpinned | A restart missed its limit in one of three runs. The audit took 300 s. |
| 16 cores for each, unpinned | A stopgap that halves the labs at a time. Not timed. |
| **Tell each test that it has few cores, and pin each audit lab to 8** | Chosen. A test now runs alike on 2, 8 and 32 cores. The demo still takes the whole machine and the 40 ms timeout, and the release's checks keep a node's real options. |
| Lower the compiler threads' priority | Not built. A thread that waits for a core inside the JVM would hold up every safepoint. |
| A class-data archive | Not built. It needs a dump for each JDK and class path, and Maven's class directories cannot be archived. |

**The slow start** was mended by the nodes' JVM options: the serial collector again, and less compiling. With all three members rebooted in a
lab on 2 slow cores, the last answered after this many seconds, in alternating runs:

| | `451312d` | Before | After |
|---|---|---|---|
| First comparison | 7.7, 6.7 | 14.8, 8.8 | |
| Second comparison | 7.4, 5.4 | | 6.6, 4.2 |

**Wrong guess.** I suspected the warming of the tick packing, which holds up a log node's start. It takes 0.14 to 0.23 s there, and stays.

## What each failure was

| Test | Cause | Cure |
|---|---|---|
| `IncidentTest` | A fault of the product. Only a desk that had seen a leader waited out a handover, so a command with no desk called its answer incomplete in a healthy cluster. | Any caller looks again until the lane has had no leader for a failure timeout and 0.5 s. Test: `LeaderlessTest`. |
| `AccessTest`, on 2 cores | A fault of the product. A desk that refused a request before its body came closed the connection unannounced, and the client's next request broke. | The desk answers at once, and then discards the body. Test: `aConnectionServesOnAfterARefusalThatCameBeforeTheBody`. |
| `HaltingTest`, on 2 cores | Most likely it deployed when a majority answered, before South's log node listened. The test had not kept the error. Most command tests had that race. | A wait now also covers every node that was started. |
| `MaintenanceTest` | It allowed no alert at one instant, just after a log node's return. A worker's renewal had taken 1.3 s, which `PartSlow` reported. That is a speed, and two other tests asserted it too. | They judge the first status without `PartSlow`, which must come within their usual 60 s. |
| `ThreeDaysTest` | It expected a takeover for strategies that were already in the south at North's death. | It asks for those that North emitted then. |
| `AuthoringTest` | The lab stopped the nodes just after a checkpoint. Its replicas had hashed it, but no later batch showed in the files that it was committed. I first blamed the test's copy of one site's segment. | It leaves out the last checkpoint, and compares a copy only up to its end. |
| `PlacementTest` | Most likely a late worker's port, drawn from 10000 to 30000, was taken by an outgoing connection. That machine numbers those from 16384. | Test clusters claim their ports as the lab does, and the scripts each have a range below 16000. |

## Time

With only those changes, a whole run on 32 cores had not finished Maven's 24th module of 27 after 9 minutes, and was stopped. Most cores stood idle for the first five.
The audit now runs beside those modules, six test classes run at once, and the four hazard scenarios are classes of their own. One run in a fresh clone then passed in
about 15 minutes, of which `mvn verify` took 11. On 2 cores `mvn verify` passed in 28 minutes, on `fdb498f6`.

## Open

The audit allows 100 ms for a held order to arrive after a pause or a cut ends, and a starved machine can exceed that. It did so once in `pause-at-send-south`, before labs had cores
of their own. It did so again in `operated-9017`, which CI does not run: the order came 115 ms after the link healed, while every process waited for a core, and was refused for its epoch.
The allowance is unchanged.
