# Two fills came in swapped order

**Found by** a model trying faults that outside reports describe.

**Seen.** The login stopped, and the earlier fill stayed lost after its restart.

**Cause.** A gap in CumQty stopped the login at once, and the late fill then passed for a repeat.

**Fix.** The gap is noted as owed. A fill that fits it is booked, and the login stops only if none comes within 2 s.

**Test.** `CheckedReportsTest.fillsMayOvertakeEachOtherAndTheCancel`.

**Cost.** A login that really skips a fill trades on for 2 s. It waits for cluster version 4.
