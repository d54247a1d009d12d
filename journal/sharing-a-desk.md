# Sharing a desk between its users

A desk has 512 MB and holds the kill switch. Testers ended it, or kept operators out of it, with the lowest roles and
requests within every stated limit. Threads, queues and room for bodies were bounded for each kind of request, but not
for each user, and the memory of a parsed body was a guess from its bytes.

| Option | Verdict |
|---|---|
| Count the signals before building them | It mends one route. The `risk` role can send a fleet of 8 MiB, which grows as much. |
| Assume a larger growth, and shrink the room | At 30 times, two full fleets fill the heap, and jars, which do not grow, would queue for nothing. |
| Catch `OutOfMemoryError` in a request | Any thread can be the one that fails, also one that carries a halt. |
| Count a body's tokens first, and share every bounded thing by user | Chosen |

One class, `Room`, now bounds four things for each kind of request: waiting requests, large bodies, JSON tokens and
threads. Each has a limit for all, a share for one user, and an amount that a user gets even when it is full. A request
takes the rooms in one order, so none can deadlock. The options that were not chosen were judged by arithmetic, not built.

The assured amounts are outside the limit, so the bound on memory grows with the number of users who attack at once.
Five publishers together can fill the room for large batches, but not that for actions or halts.
