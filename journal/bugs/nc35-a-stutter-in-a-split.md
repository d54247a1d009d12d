# NC35: intents expired when a split's chosen site stuttered

Found by the promise check, on real processes. North's log node paused for 250 ms about every 1.4 s, and North led every lane when the sites were cut apart, so the witness chose it.
At a later pause the choice passed to South, which was sound. 191 intents expired, which breaks P9. The order of events fits the cause below, but that run's lease was not read from its log.

**Cause.** Two waits added up. The witness ends a choice only after about 215 ms, so that one lost packet does not move the trading. South then waited out North's leases, which an earlier
pause had lengthened to as much as 0.5 s, from the start of its own term.

**Fix.** The two waits now run together. A lease counts only once an entry that was written after its renewal is committed, and the next leader's log has that entry. So that leader counts a logged limit from when it got the last entry
of earlier terms. It still waits one usual lease from the start of its term.

**Model.** `lease.pml` holds with this rule in 9,499,074 states, and with `-DTERMS=2 -DENTRIES=4` in 21,048,643. Its nine broken rules are caught. The new one counts from the entry before the last.

**Test.** `StutterInASplitTest`: 52, 49 and 41 intents expired in its three cases before the fix, and none after. `GranterTest` and `ElectionTest` pin the two halves of the rule.

**Cost.** A site that does not lead reads the clock once for each round in which its log grew.

## A standstill that was over (open)

**Seen,** in the simulator. All log disks stood still for a second, and North died 30 to 150 ms afterwards. South took over after 695 to 815 ms, and 44 to 51 more intents expired. Pauses of the processes did not show it.

**Cause.** As the standstill ended, one renewal reported its length as the round trip. That earned a lease of about 850 ms, which nobody can take back.

**Tried.** A worker reported a round trip of over 200 ms only once it had stood for 100 ms. Nothing more expired then. It changes every lease after a stall, and is left out until all tests have run with it.

**Test.** `LateTakeoverTest.standstillThatIsOverDoesNotHoldUpTheTakeover` is expected to fail.

**Its cost.** When commits really slow down to over 250 ms, leases would catch up 100 ms later. While they are that slow, a lease must be too, and a takeover waits for it.
