# T3, NX4: the status believed a log node that was cut off

Found by the audit in CI, in 2 of 28 runs. A desk at an isolated site showed strategies as `halted` or `waiting`, while the other site sent their
orders. The second form came from reading the code.

**Cause.** A leader that loses both peers keeps its role for a second more, to ride out a stall. The survey took that role at its word, and so showed
what the old leader knew: silent workers, and a latch at the former emitter. Also, the survey took the view with the higher position. A follower that
is cut from its leader follows by way of the witness, so it had the higher position whenever it answered later. It does not hear the other site's
workers.

**Fix.** `Survey.leader` says who leads, for the status, the listings and maintenance. If the other log node is silent, a leader counts only while the witness has no later
term, or, with no word of the witness, while it is in touch with a peer. Otherwise the strategies are `unknown`, and listings admit a gap. A
follower's view is passed over while it is cut from a leader that answers.

**Test.** `CutOffViewTest`. Both tests failed on all three seeds before the fix. The audit's check is unchanged.

**NX4.** The tester of this fix found `waiting` for 0.1 s after a split healed, in 3 of 9 heals. The follower was in touch again, but had no fresh word of the workers.
Now the more advanced view gives what the log holds, and the leader says who can send. `HealthTest.aFollowerThatIsAheadSpeaksForTheLogAndTheLeaderForWhoCanSend` shows it.

Six heals were then right on real processes. The tester's script still flagged two answers, each about 1.2 s after a cut between the sites began. Both were true.
The venue's record has no order of that strategy from 1.06 to 1.27 s in one run, and from 1.03 to 1.21 s in the other, while its emitter moved. The answers came at
1.22 and 1.10 s. The script looks for an order in each quarter of a second, and so misses a shorter gap. Unchanged, it passed on ten more such cuts (3,838 states).

**Cost.** At an isolated site, commands that need a leader are refused a second sooner.
