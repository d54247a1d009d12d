# NC34: after a standstill in a split, the choice passed to the other site

Found by the tester of the core. In a split, the witness's disk was full for 6 s. When it had room, the chosen site traded for a moment, and then the witness chose the other. The sites traded in turn, never at once,
and no order was lost or sent twice.

**Cause.** The log takes in the ticks that gathered faster than the workers replay them, so `SitePace` calls both sites late. The chosen one gets them first, and loses the choice after three timeouts. On real processes, a trace of
the witness's flags showed that at three of four passes. The other followed a stall of a worker. In the simulator, a backlog that fills the leader's link to the exchange moves the choice too.

**Fix.** A backlog shrinks, and lasting lateness does not. After a standstill, `CatchUp` excuses a site while its slowest worker gains half a second each second, to within 100 ms. So the excuse ends 0.2 s after
the gain does, and lasts at most about twice as long as the standstill. A late link is excused only while the ticks have come without a break. A dead worker is never excused.
No Spin model has the tie-break, on which no commit or lease rests.

**What failed.**

| Attempt | Result |
|---|---|
| An excuse for as long as the standstill, up to 3 s | A site that stayed late traded for 3 s, which the simulator's check of P5 refuses. |
| One excuse for workers and link, which a later burst could bring back | A link that stayed 300 ms late kept the choice up to 0.5 s longer, which that check also refuses. |

**Test.** `StandstillInASplitTest`. Its six cases of a backlog failed before the fix. Its four cases of lasting lateness hold before and after. The former marked test stood in for a backlog with a constant delay of 1 s.
Until that second ends, nothing tells it from the delay that stays, which must lose the choice sooner. So real backlogs replace it: workers that need time for each tick, and a narrow link.

The tester's script, at 100,000 ticks a second on a busy machine, passed the choice in two of its three splits before the fix, and in none after it. That is one run each.

**Cost.** One flag in the heartbeat. If the link turns late just as a standstill ends, the other site's first order came up to 85 ms later than before, in eight simulated runs. A chosen site that gains keeps the choice even if the other would gain faster.
