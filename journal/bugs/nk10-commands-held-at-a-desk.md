# NK10: a command that a paused desk held ended a later halt

Found by the tester of the clients. A `lift` reached a desk that had just paused. The operator repeated it at the other desk, and later halted again. The first
desk woke and lifted that halt: 860 orders. `resume` and `reduce-only --undo` did the same.

**Cause.** Commands sent no `seen`, so the desk took the basis when it got to the request.

**Fix.** Every command first asks `/api/now` (`Errand`). That gives the basis, and a deadline on the desk's own clock, after which the desk starts no action.
The deadline covers what has no basis, such as `vouch` and `close-market`. A halt has neither.

**Test.** `OvertakenCommandsTest` confirms a rival command while a desk holds each of four actions. It fails without the basis, and without the deadline.
The tester's script passes for all three commands.

**Cost.** One more request. If a desk needs over 5 s for it, the command fails and does nothing.

**Programs that send no `seen`.** A desk asks the log for the basis as the action arrives, before it syncs the action's record. If the answer comes over 0.3 s after the request
can have arrived, whether for a pause, a queue or a link to the log, the request gets the positions that the desk knew before (`Hindsight`).
The cost: in the 2 s after a pause, a fresh request undoes nothing that was logged during the pause or in the second before. It must be repeated.

The first form of this took the basis after the sync, and ignored waits of under 2 s. A tester showed (NR1) that a pause of 1.5 s, or syncs of 0.7 s, then ended a later halt.
That script failed in four of its eight cases before the change, and in none after it. `HeldRequestsTest` stops a real desk with a lifting in its socket, and halts
between a lifting's arrival and its start. Its pause of 0.5 s fails with the old limit. `RouterTest` fails if the basis is taken after the record. The wait for memory has no test.

Another tester showed (NX1) that this missed a late answer of the log, and that `/api/now` had no such guard. It now has, from 2.5 s on, and `HeldRequestsTest` covers that. The late answer has no JUnit test.
A lower limit would refuse a command that follows another whenever a desk is briefly busy, or a lane is silent.

**Left.** A request with no `seen` that a link held has the same bytes and timing at the desk as a fresh one. So no fix exists but to refuse all such requests,
which would break every program that follows the released API. `HeldRequestsTest` shows it. A desk also ignores a pause of under 0.3 s, or a busy one would
refuse a program that halts and then lifts. A command has seen what was logged while it started and found a desk, for up to 2.5 s of the desk's time.

[A later design](../naming-what-was-seen.md) closes what this left.
