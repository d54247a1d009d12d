# A fill after a replace was dropped

**Found by** a model trying faults that outside reports describe.

**Seen.** 40 filled, the order was replaced, and the venue counted anew. The books held 40 of 70.

**Cause.** As in GW8.

**Fix.** As in GW8.

**Test.** `CheckedReportsTest.aFillCountsThoughTheVenueCountsAnewAfterAReplace`.

**Cost.** It waits for cluster version 4.
