# The benchmark's client of Aeron waited for a reply that could not come

**Found by** CI, once, in `MainTest.theFaultHitsAeronsLeader`.

**Seen.** The new leader was elected, yet the failover was reported as "never", with every tick after the kill lost.

**Cause.** The election ended after the market's last tick. The dead leader's connection had taken all the rest, and Aeron does not resend those.

**Fix.** After a change of leader the client offers the last tick that asks for a reply again, if it has already gone.

**Test.** That test's new case, which kills the leader 1 s before the end.

**Cost.** In such a run, that one tick counts in the percentiles.
