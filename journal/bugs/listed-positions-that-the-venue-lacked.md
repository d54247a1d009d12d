# LISTED: a desk listed positions that the venue did not have

**Found by** the audit's `venue-storm`, in one of its first three runs in CI.

**Seen.** At 26.89 s, just after the close and with no fault in force, North's desk gave positions as 89 ms old that the venue's record did not have then.

**Cause.** That run's record was not kept. Reading found two causes, and a test shows each. The first fits a single untrue listing better.

1. A venue corrects a fill in one message, which the log holds as a bust and a fill. A listing between the two lacked the whole trade.
2. In a closed market, books with no orders counted as current however late the reports were. But a bust can still come.

**Fix.** Until a correction's fill is booked, listings show the holding from before its bust. Late reports age all books. The audit excuses no listing any more.

**Test.** `ListedBooksTest`.

**Cost.** At night, late reports now mark idle strategies as old too. The second fix is whole from cluster version 4. A strategy still hears a correction as two events, and its total profit can show the first alone for that moment.

## A login with no orders

**Cause.** The gateway counted such a login as read up to the present, even with its link down. So a listing could lack a bust and look fresh. This was found by reading.

**Fix.** From version 4, a login that has had a fill since the open counts like one with orders, until a Logout after the close.

**Test.** `CheckedReportsTest.theBooksAreNoNewerThanTheLastWordOnALoginThatHasTraded`.

**Cost.** Such a login gets two TestRequests a second while it is quiet, and listings are up to 0.5 s older. While it is down, exports need `--partial`. The rule leaves out earlier days' fills, or one disused login would hold back every export for good.

## A login that traded on an earlier day

**Fix.** From version 5 any fill counts, however old. A disused login can now be retired, which ends its hold on the books.

**Rejected.** A limit of some days would only move the false answer, since the gateway books a bust of any age that its disks reach.

**Test.** `CheckedReportsTest.norThanTheLastWordOnALoginThatTradedYesterday`.
