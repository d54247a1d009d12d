# TC6: a bust is lost if the last call before a reset fails (open)

**Found by** a model testing the clients and connectors.

**Seen.** The venue busted a fill after the evening's Logout, and could not be reached during the last call. The next day traded on the old position, with no alert.

**Cause.** The venue drops its reports at the reset, so FIX cannot fetch that bust. The gateway does not note that it missed the call.

**Not fixed.** To stop the login, as for unfinished orders, would stop every morning at a venue that takes no Logon at night. The right answer is an alert that asks for a check of the positions, which needs a field in the gateway's status. It was not built.

**Test.** `CalendarTest.aMissedLastCallLosesNoBustInSilence` is expected to fail.
