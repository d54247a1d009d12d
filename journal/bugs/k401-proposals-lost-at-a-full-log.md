# A burst made the leader drop proposals again and again

**Found by** the project's own audit, in the heavy storms 999042 to 999044.

**Seen.** After an outage the examples spend the orders that they have saved up, about 1,800 at once. For 3 s the venue then took only 2,000 to 3,000 a second, in bunches, and thousands of intents expired. It answered within about 20 ms, and no gateway thread was over 62% busy.

**Cause.** The leader dropped a proposal while two windows of its log were uncommitted, which was 256 KB there. It takes none behind a gap, so all later ones were lost too, ticks and pulses included. Their member repeated them after half a failure timeout, and filled the window again. So the log carried 256 KB in every 100 ms.

**Fix.** The leader keeps such proposals, in the order of their arrival, until the log has room. It still drops what has waited for half a second, or exceeds 16 MB.

**Test.** `WithdrawalTest.aBurstThatFillsTheLogsWindowMakesNoOrderLate`. Its order waited 308 ms without the fix, and 1 ms with it.

**Cost.** Up to 16 MB of proposals in the leader's memory.

**A wrong guess.** [The follower's drops](k401-proposals-lost-at-a-full-link.md) had been taken for the only ones.
