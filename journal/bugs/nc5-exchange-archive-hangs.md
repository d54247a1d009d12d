# NC5: the exchange's archive hung, and trading stopped

Found by the tester of the core. No report left the exchange, and the alerts blamed the workers' links.

**Cause.** One job wrote and synced both copies of the journal, and every report waited for it.

**Fix.** While that job is in the archive, a spare thread syncs the data disk every 50 ms. After ten answers the journal goes on with that copy alone, and raises an alarm. The archive's copy catches up from it later.
Counting answers, and not time, keeps a pause of the process from being taken for a hang. A separate job for each copy was tried first, and woke an idle exchange half as often again.

**Test.** `HangingArchiveTest`. On real processes, with the archive's calls held, the record of orders stood at 11,460 for 6 s before the fix. With it, 947 orders were added.

**Cost.** Reports pause once for half a second. Losing the data disk during the hang loses the entries since, and the lanes halt. A restart waits for the archive. Failed writes and the alert are [AR7](ar7-exchange-archive-fails.md).
