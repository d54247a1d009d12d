# A new fill was taken for a repeat

**Found by** a model testing the gateway.

**Seen.** A venue counted CumQty from 0 after a replace. The next fill was dropped with no alarm.

**Cause.** CumQty alone decided what was a repeat.

**Fix.** A fill whose total is no news is looked up by its ExecID. If that is new, it is booked when the replace's answer or LeavesQty bears it out. Otherwise the login stops.

**Test.** `CheckedReportsTest.aFillCountsThoughTheVenueCountsAnewAfterAReplace`.

**Cost.** A venue that repeats a fill under a new ExecID, without PossResend, now stops its login. It waits for cluster version 4.
