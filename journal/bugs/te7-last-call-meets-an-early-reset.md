# The last Logon of a day met an early reset

**Found by** a model testing the fixes of this round, before any release.

**Seen.** The venue reset 35 s before the calendar's time. The login stopped, and stayed so into the next session.

**Cause.** The fix of GW23 logged on then, and took the low number for a loss.

**Fix.** At that Logon a low number only calls it off. Four leads of the same tester were mended with it: a refused status request, the status of a replaced ID, SymbolSfx, and a third venue's close during the turn of a day. The last has no test.

**Test.** `CalendarTest.aVenueMayResetAtAnyTimeAfterTheLogout`.

**Cost.** None.
