# NC34: after a standstill in a split, the choice passes to the other site

Found by the tester of the core. In a split, the witness's disk was full for 6 s. When it had room, the chosen site traded for a moment, and then the witness chose the other. The sites traded in turn, never at once,
and no order was lost or sent twice. **It is open.**

**Likely cause.** The ticks that gathered reach the chosen site first, so it looks the less fit for over three failure timeouts. In the simulator, ten standstills with a full or stalled disk and various speeds of replay
did not move the choice. It moves when the chosen site's link to the exchange is also 300 ms late for a second, as a backlog would make it.

**Tried, and withdrawn.** The witness did not judge the chosen site while it could not store, nor for as long again, up to 3 s. That kept the choice on three seeds. But a site that stayed late then traded for 3 s
before the choice passed, which the simulator's check of P5 refuses, and a site whose workers had died would have kept it as long.

**Left to try.** A site could say that it is taking in a backlog of ticks which shrinks, and be excused only for that long, as one that fetches the log from the witness is.

**Test.** `StandstillInASplitTest.siteThatWorksOffTheBacklogKeepsTheChoice` is expected to fail. `siteThatStaysLateLosesIt` holds today, and failed with the attempt.
