# NK50: one silent worker made the books seconds old, unsaid

Found by the tester of the clients. A worker was paused just after a desk's survey. `positions` took 4 s, and gave the other workers' rows with an age of 2 ms. The paused worker's rows were missing, though its twin was up.

**Cause.** The desk spent all its time waiting for the silent worker, and dated each answer as of its arrival.

**Fix.** A worker that takes over 300 ms has its twin asked too, and the desk waits only for workers that could still add something. Each answer ages until the gathering ends, and `ageMs` until the desk replies.

**Test.** `SilentWorkerTest`, on real processes. The tester's script now passes.

**Cost.** A slow worker's twin is asked more often.
