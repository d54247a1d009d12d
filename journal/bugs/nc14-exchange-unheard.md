# NC14: an export passed for whole while the exchange was unheard

Found by the tester of the core, in the check of promise T7. While the exchange restarted or was cut off, `export` lacked its last fills and exited
with 0.

**Cause.** A lane was doubted only if it was halted or had no leader.

**Fix.** It is also doubted while the market is open and its leader does not hear the exchange. Every listing and export then says INCOMPLETE.

**Test.** `LeaderlessTest.noRecordPassesForWholeWhileTheExchangeIsUnheard`.

**Cost.** Those commands exit with 1 during such an outage.
