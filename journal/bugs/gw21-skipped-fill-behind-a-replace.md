# A skipped fill hid behind a replace

**Found by** a model testing the gateway.

**Seen.** The answer to a replace showed 60 filled that were never reported. The login went on.

**Cause.** Only fills and cancels were checked against CumQty.

**Fix.** Acceptances, restatements, busts and status answers are checked too, in `Totals`.

**Test.** `CheckedReportsTest.anyTotalShowsASkippedFillAndOneRestartIsEnough`.

**Cost.** It waits for cluster version 4.
