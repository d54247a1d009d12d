# A gateway's clock stayed slow after a suspension

**Found by** a simulator seed, once the FIX seeds drew shards. The shards were not the cause.

**Seen.** An order with an age limit of 23 ms was written at 29 ms, three seconds after its holder's machine had been suspended.

**Cause.** The clock ignores a jump of the wall clock, and others then pull it forward. Their times are old by their way here, so it stayed slow by that
much for good. The doubt that holds orders back ends long before.

**Fix.** Once others have borne out most of a jump, the clock takes the rest from the wall clock. That is at most 100 ms, as at a start.

**Test.** `GatewayClockTest.afterASuspensionItDoesNotStaySlowByTheWayOfTheTimeThatBoreItOut`.
