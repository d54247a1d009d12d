# A needless stop, and then a doubled fill

**Found by** a model trying faults that outside reports describe.

**Seen.** A cancel's report overtook the last fill, and the login stopped. The runbook's steps then doubled that fill.

**Cause.** As in GW14 and OU17.

**Fix.** The steps are in the right order, and such a login no longer stops.

**Test.** `StoppedLoginAdviceTest` and `CheckedReportsTest.fillsMayOvertakeEachOtherAndTheCancel`.

**Cost.** None.
