# Repeated reports stopped the login

**Found by** a model testing the gateway.

**Seen.** The login stopped with "a fill is missing", though none was.

**Cause.** A repeated cancel was checked against a total that was guessed, or that a bust had lowered.

**Fix.** A repeat brings no order back, and the end of an ended order is not checked once its total was recounted.

**Test.** `CheckedReportsTest.anOrdersWholeStoryMayBeToldAgain`.

**Cost.** It waits for cluster version 4.
