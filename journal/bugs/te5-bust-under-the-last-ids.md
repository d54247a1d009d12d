# A bust under an order's last IDs was lost

**Found by** a model testing the fixes of this round, before any release.

**Seen.** A forgotten order's fill was busted under the ID of the close's cancel and a newer OrderID. The login stopped.

**Cause.** The fix of GW5 wanted the OrderID to match unless the ClOrdID was a strategy's.

**Fix.** An ID of the gateway's own fits any order that is older than the time in it. A matching OrderID still goes first.

**Test.** `CheckedReportsTest.aBustMayBearNoIdButThatOfTheClosesCancel`.

**Cost.** None.
