# The other login's copy of a fill counted again

**Found by** a model testing the gateway.

**Seen.** A venue gave each fill to both logins. A late copy was booked a second time.

**Cause.** ExecIDs were looked up only under the login that heard them.

**Fix.** They are looked up under the venue.

**Test.** `CheckedReportsTest.anOrdersWholeStoryMayBeToldAgain`.

**Cost.** It waits for cluster version 4.
