# LISTED: a desk listed positions that the venue did not have

**Found by** the audit's `venue-storm`, in one of its first three runs in CI.

**Seen.** At 26.89 s, just after the close and with no fault in force, North's desk gave positions as 89 ms old that the venue's record did not have then.

**Cause.** That run's record was not kept. Reading found two causes, and a test shows each. The first fits a single untrue listing better.

1. A venue corrects a fill in one message, which the log holds as a bust and a fill. A listing between the two lacked the whole trade.
2. In a closed market, books with no orders counted as current however late the reports were. But a bust can still come.

**Fix.** Until a correction's fill is booked, listings show the holding from before its bust. Late reports age all books. The audit excuses no listing any more.

**Test.** `ListedBooksTest`.

**Cost.** At night, late reports now mark idle strategies as old too. The second fix is whole from cluster version 4. A strategy still hears a correction as two events, and its total profit can show the first alone for that moment.
