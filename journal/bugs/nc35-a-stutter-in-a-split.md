# NC35: intents expired when a split's chosen site stuttered

Found by the promise check, on real processes. North's log node paused for 250 ms about every 1.4 s, and North led every lane when the sites were cut apart, so the witness chose it.
At a later pause the choice passed to South, which was sound. 191 intents expired, which breaks P9. The order of events fits the cause below, but that run's lease was not read from its log.

**Cause.** Two waits added up. The witness ends a choice only after about 215 ms, so that one lost packet does not move the trading. South then waited out North's leases, which an earlier
pause had lengthened to as much as 0.5 s, from the start of its own term.

**Fix.** The two waits now run together. A lease counts only once an entry that was written after its renewal is committed, and the next leader's log has that entry. So that leader counts a logged limit from when it got the last entry
of earlier terms. It still waits one usual lease from the start of its term.

**Model.** `lease.pml` holds with this rule in 9,499,074 states, and with `-DTERMS=2 -DENTRIES=4` in 21,048,643. Its nine broken rules are caught. The new one counts from the entry before the last.

**Test.** `StutterInASplitTest`: 52, 49 and 41 intents expired in its three cases before the fix, and none after. `GranterTest` and `ElectionTest` pin the two halves of the rule.

**Cost.** A site that does not lead reads the clock once for each round in which its log grew. A lease that is longer than the age limit can still outlast it: a standstill of a second lengthens leases to 1.5 s, for about as long.
