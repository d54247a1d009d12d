# A poller missed busts after the close (TC1)

**Found by** a model testing the clients. A program that passed each `Twinlane-Until` as the next `since` got 7 of 12 rows.

**Cause.** With the market closed and no order open, an export ended at the lane's own time. The gateway dates a bust from the time up to which it has heard the venue, which is earlier.

**Fix.** At a FIX venue, an export with `since` ends no later than the gateway's own time (`Survey.settled`).

**Left.** An export with no `since` still ends at the lane's time at night, so that it has the day's last fills at once. A poller that starts from that end can miss a bust that was under way.

**Test.** `ExportedOrdersTest.aPollerIsGivenNoEndThatABustMayStillPrecede`.
