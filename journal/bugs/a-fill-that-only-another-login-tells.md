# A fill that only another login told stopped its order's login

**Found by** seeds of the simulator, at a venue that tells fills on any login.

**Seen.** A login stopped for "a fill is missing", though the books had every fill. The strategy was told a stale rest.

**Cause.** After a fill on another login, an order counted as ahead of its own login until that repeated the fill, which such a venue never does. The next fill that an answer had overtaken
was then taken for the latest, and stayed owed. The first guess, a bust that a later total had overtaken, was wrong: the stops stayed without busts.

**Fix.** From cluster version 6, a higher total on the order's own login ends that lead.

**Left.** A fill that another login holds up for 2 s after a total has shown it still stops the order's login. It is booked when it comes. `anOrdersLoginWaitsForAFillThatAnotherLoginHoldsUp` is marked as expected to fail.

**Test.** `CopiedFillsTest.aFillThatOnlyTheOtherLoginTellsIsNotMissedBehindALaterTotal`.
