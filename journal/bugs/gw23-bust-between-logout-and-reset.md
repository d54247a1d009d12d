# A bust between the Logout and the reset was lost

**Found by** a model testing the gateway.

**Seen.** The books held 100 and the venue 0, with no alarm.

**Cause.** No login connected between the evening's Logout and the reset, which drops the venue's unsent reports.

**Fix.** Each order login connects once more, from 30 s to 10 s before the reset. FIX cannot recover a report from the last 10 s.

**Test.** `CalendarTest.aBustAfterTheLogoutIsFetchedBeforeTheReset`.

**Cost.** One more Logon a day. A venue that takes none at that time raises `LoginDown` for 20 s.
