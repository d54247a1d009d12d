# The gateway's warm-up

A process's first takeover of a login took 103 to 143 ms, and later ones 18 to 36. A rolling upgrade at the test venue made orders wait up to 260 ms, against a limit of 100.

| Option | Verdict |
|---|---|
| Run two whole members in the simulator's world | Not built. The runtime would depend on the fakes, and their disks and links would enter the compiler's profiles of the lanes' log. |
| **Run the real state, connections and mappings against a log and a venue in memory** | Built. Up to 64 days in about 1 s, each ending one site by death or by maintenance. |

The first version rejected every order, for a fence that allowed no profile, and would have warmed nothing. Its test counts the reports.

**The guess that cold code was the whole cause was wrong.** With the warm-up alone, on a busy machine and with a timeout of 150 ms, three handovers to a new process still held an order for 123, 359 and 208 ms.
The logs showed the emitters, the gateway's log, the order logins and the data all moving at once. An order could wait for a fence, a new leader, and a takeover that queued behind 800 snapshots.
These moves are now 200 ms apart. On a quiet machine, with a timeout of 40 ms and 3.5 s withheld, the same three handovers gave 57, 72 and 32 ms.
The two runs differ in more than that change, so neither change has been timed alone.

## Still cold

The class loader's log of a handover now has a handful of the gateway's classes, and over 100 others. Most belong to a lane's first leadership and its group limits, and to the codec's reflection. The socket to the venue and a custom dialect are not warmed either.

## The whole drill

One run at the test venue, with a timeout of 40 ms and beside other work, went to its end: `cluster finalize` succeeded, nothing expired, and the hashes agreed. Its 48,152 requests waited 5.3 ms at the median and 26.6 at p99.
**It still fails the limit of 100 ms:** 12 requests of one handover waited up to 428 ms. South dialled 4 ms after North's Logout. The venue's engine accepted that socket, then saw an end of stream, probably North's, and closed the new one.
South dialled again 400 ms later. A prompt second try after a planned handover should cure that, and was [built later](moving-a-login.md).

## Too short for the optimizing compiler

On a busy machine the one second held 18 of the 64 days, or about 1,400 requests. That loads the classes, but leaves the code in the profiling tier,
where a request took 46 µs against 12 once it was optimized. The days also went round the links to workers and lanes, which was K406.

Each day now has two rushes of 144 requests, and its intents and reports pass `WorkerLinks`, `Intake` and `ReportServer`. With six cores or more, the days that the
second leaves are played on another thread. A start thus costs about 18 s of CPU in place of 9, nearly all in the compiler, which else does that work at the open.

In one run of the lab on 11 cores, the gateway's methods were optimized before the open. The open then discarded some 40 compiled methods of the log node, for guesses
of types that had held in the warm-up. `ReportMapping.decode` and `Router.handle` were compiled again within 5 s. With two members in one JVM,
`-XX:-UseTypeSpeculation` cut such discards from 67 to 17, and the thread's time stayed within 5%. Log nodes now have that option.

A new cluster that opened at 4,000 requests a second on 11 cores then let none of 51,987 intents expire, in one run. Nothing shows that the warm-up is the cause.
