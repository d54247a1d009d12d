# NK14: a stalled feed still latched a sound strategy as a runaway

Found by the tester of the clients, in an attempt on the fix of NK1. The feed stalled for 5 s while reports went on. A strategy that ordered at half its rate limit, and tried again at each quote, was latched.

**Cause.** Denials for rate were excused only while log time led the feed by 0.5 s. But log time stands still until the feed is level, and the allowance is empty even then.

**Fix.** A request that finds such a lead excuses them until the feed is a second past that log time.

**Test.** `ReportAheadOfFeedTest.oneOrderASecondIsNoRunawayThoughEachDenialIsTriedAgainAtTheNextTick`. A true runaway is still latched, a second later. The tester's script now passes.

**Cost.** One more field of a replica, under version 2 of the rules.
